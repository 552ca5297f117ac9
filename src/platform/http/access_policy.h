// Which requests a listener answers.
//
// The Host check defeats DNS rebinding; it ignores the port, so that port forwarding works. The Origin check keeps
// other web pages out, which matters most for WebSockets, where browsers enforce no same-origin rule.
// The health path takes any Host, since a load balancer sends its target's address, a name of its own, or none.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "core/base/ip_network.h"
#include "core/base/units.h"
#include "platform/http/http_types.h"
#include "platform/http/url.h"

namespace viewcast {

inline constexpr std::string_view kHealthPath = "/healthz";

class TokenBucket {
 public:
  // Starts full, and holds 2 s of tokens.
  explicit TokenBucket(double tokens_per_second) : tokens_per_second_(tokens_per_second) {}
  bool take_token(TimePoint now);

 private:
  double tokens_per_second_;
  double token_count_ = 0;
  TimePoint update_time_ = kDistantPast;
};

struct AccessConfig {
  bool is_secure = false;
  std::set<std::string> host_names;  // Besides localhost and the loopback addresses.
  std::vector<Origin> origins;       // Besides the request's own.
  std::string token;                 // If it is empty, direct requests need none, and forwarded ones are refused.
  // The only two paths that take a guest's token. The application must verify that token.
  std::string guest_path;
  std::string director_path;
  std::vector<IpNetwork> trusted_proxies;  // They may state a client's address.
};

class AccessPolicy {
 public:
  // For each client address. Public files are exempt, and so is guest_path with the token.
  static constexpr double kMaxRequestsPerSecond = 100;
  static constexpr size_t kMaxTrackedClientCount = 4096;

  explicit AccessPolicy(AccessConfig config);

  // Returns the response that rejects the request, or nothing.
  std::optional<HttpResponse> check_request(TimePoint now, const HttpRequest& request, bool is_public_path);
  [[nodiscard]] const std::vector<IpNetwork>& get_trusted_proxies() const { return config_.trusted_proxies; }

 private:
  [[nodiscard]] std::optional<HttpResponse> check_authorization(const HttpRequest& request, bool is_public_path) const;

  AccessConfig config_;
  // By the client's address, whether the request has the token, and whether it is a command.
  std::map<std::tuple<decltype(SocketAddress::ip), bool, bool>, TokenBucket> client_buckets_;
};

// The file holds one token of 16 to 256 letters, digits, '-', '_' or '.'. Throws InputError.
std::string load_token_file(const std::filesystem::path& path);

}  // namespace viewcast
