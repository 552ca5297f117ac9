#include "tools/doctor/running_gateway.h"

#include "daemon/monitoring/status_client.h"
#include "platform/files/bounded_json.h"

namespace viewcast {
namespace {

constexpr const char* kSubject = "running gateway";

std::string fetch_site_status(const HttpConfig& http, uint16_t gateway_index) {
  return fetch_listener_response(make_local_query(http, gateway_index), "/api/site");
}

}  // namespace

std::vector<Finding> assess_status_json(std::string_view status_json, const std::string& site_name) {
  std::vector<Finding> findings;
  const auto status = parse_bounded_json(status_json);
  for (const auto& problem : status.at("problems")) {
    // The status names the other site for a mismatch, which concerns both.
    if (problem.at("kind") == "settings_mismatch") {
      findings.push_back({FindingLevel::kWarning, "site " + problem.at("site").get<std::string>(),
                          problem.at("description"), problem.at("remedy")});
      continue;
    }
    // The doctor resolves the addresses itself.
    if (problem.at("site") != site_name || problem.at("kind") == "address") continue;
    findings.push_back({problem.at("kind") == "off_air" ? FindingLevel::kOk : FindingLevel::kWarning, kSubject,
                        problem.at("description"), problem.at("remedy")});
  }
  if (findings.empty()) findings.push_back({FindingLevel::kOk, kSubject, "it reports no further problem at this site"});
  return findings;
}

bool is_own_http_listener(const GatewayFile& file) {
  if (!file.http) return false;
  try {
    const auto status = parse_bounded_json(fetch_site_status(*file.http, file.gateway.gateway_index));
    const auto& gateway = status.at("gateways").at(0);
    return gateway.at("site") == file.gateway.layout.site_name && gateway.at("index") == file.gateway.gateway_index;
  } catch (const std::exception&) {
    return false;
  }
}

std::vector<Finding> check_running_gateway(const GatewayFile& file) {
  if (!file.http) {
    return {{FindingLevel::kWarning, kSubject, "its measurements of the access line cannot be read without [http]",
             R"(set http.listen = "127.0.0.1:7480")"}};
  }
  try {
    return assess_status_json(fetch_site_status(*file.http, file.gateway.gateway_index), file.gateway.layout.site_name);
  } catch (const std::exception& error) {
    return {{FindingLevel::kWarning, kSubject, std::string("cannot read its problems: ") + error.what(),
             "check that the gateway runs, and reload it if its certificate or token has changed"}};
  }
}

}  // namespace viewcast
