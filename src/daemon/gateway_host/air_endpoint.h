// The HTTP paths under /api/air, which docs/privacy.md describes.
//
// An `on` can wait in a socket, a proxy or a paused process while its sender gives up and sends an `off` elsewhere. It
// is therefore applied only if its sender still waits, and this gateway has learned of no `off` since the request
// arrived or since the GET that its If-Match header names. The GET can wait too, so its response states the age of the
// last `off`, which the client compares with the age of its own command.
#pragma once

#include "core/gateway/gateway.h"
#include "daemon/gateway_host/air_file.h"
#include "platform/http/http_types.h"
#include "platform/runtime/udp_host.h"

namespace viewcast {

class AirEndpoint {
 public:
  AirEndpoint(Gateway& gateway, const AirFile& file, UdpHost& host);

  // Call it on another thread than the gateway's. The response to a command is deferred until that is confirmed.
  HttpResponse handle_request(const HttpRequest& request);

 private:
  struct Command {
    bool is_off_air = false;
    std::optional<uint16_t> camera_index;
    TimePoint arrival_time;
    std::string if_match;
    std::vector<uint16_t> stopped_indexes;  // Of the gateways whose replaced processes the operator has stopped.
    bool is_camera_unknown = false;         // Set by start_command.
  };

  // These run on the gateway's thread.
  HttpResponse start_command(TimePoint now, Command command);
  std::optional<HttpResponse> check_command(const Command& command);
  std::optional<HttpResponse> poll_command(const Command& command, const AirReceipt& receipt, bool has_timed_out);
  HttpResponse describe_state();
  HttpResponse describe_partial_confirmation(const std::string& first_line);

  Gateway& gateway_;
  const AirFile& file_;
  UdpHost& host_;
};

}  // namespace viewcast
