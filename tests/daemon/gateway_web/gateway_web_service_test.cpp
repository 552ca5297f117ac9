#include "daemon/gateway_web/gateway_web_service.h"

#include <gtest/gtest.h>

#include "platform/http/http_client.h"
#include "platform/security/authority.h"
#include "platform/security/tls_security_provider.h"

namespace viewcast {
namespace {

TEST(GatewayWebService, AStatusRequestThatWaitsForTheGatewayLeavesTheListenersThreadFree) {
  const SocketAddress loopback = SocketAddress::from_ipv4(0x7F000001, 0);
  const Credential credential = Authority::create_space("test").issue_credential({Role::kGateway, "nyc"});
  const std::unique_ptr<SecurityProvider> security = create_tls_security_provider(credential);
  UdpHost host({.listen_address = loopback});
  const BitRate capacity = BitRate::from_mbps(100);
  Gateway gateway({.layout = {.site_name = "nyc"}, .uplink_capacity = capacity, .downlink_capacity = capacity},
                  *security, host, 1);
  std::promise<void> is_reading;
  const std::future<void> reading = is_reading.get_future();
  std::promise<void> may_resume;
  const auto read_status = [&, resumption = may_resume.get_future().share()](const StatusPoll& poll) {
    if (!poll.takes_sibling_history) {  // Only the MonitorThread's own polls take that.
      is_reading.set_value();
      resumption.wait();
    }
    return std::optional<StatusReading>();
  };
  const GatewayWebService service({.server_config = load_http_config({loopback})}, credential,
                                  {gateway, *security, host}, read_status, {});
  const auto fetch_status_code = [&](const char* path) {
    return std::async(std::launch::async, [&service, path] {
      return fetch_http_response(parse_origin(service.get_url()).value(), {.path = path}).status_code;
    });
  };
  std::future<unsigned> health_code = fetch_status_code("/healthz");
  reading.wait();
  std::future<unsigned> other_code = fetch_status_code("/missing");
  other_code.wait();
  may_resume.set_value();
  EXPECT_EQ(other_code.get(), 404);
  EXPECT_EQ(health_code.get(), 503);
}

}  // namespace
}  // namespace viewcast
