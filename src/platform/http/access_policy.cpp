#include "platform/http/access_policy.h"

#include <fmt/core.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "core/base/error.h"
#include "platform/security/guest_token.h"
#include "platform/security/private_file.h"

namespace viewcast {

bool TokenBucket::take_token(TimePoint now) {
  token_count_ = std::min(token_count_ + (to_seconds(now - update_time_) * tokens_per_second_), 2 * tokens_per_second_);
  update_time_ = now;
  if (token_count_ < 1) return false;
  --token_count_;
  return true;
}

AccessPolicy::AccessPolicy(AccessConfig config) : config_(std::move(config)) {
  const std::set<std::string> loopback_names{"localhost", "127.0.0.1", "[::1]"};
  config_.host_names.insert(loopback_names.begin(), loopback_names.end());
  // A browser on this machine may have opened a sibling's page under any of these names.
  for (const Origin& origin : std::vector(config_.origins)) {
    if (!loopback_names.contains(origin.host_name)) continue;
    for (const std::string& name : loopback_names) config_.origins.push_back({origin.is_secure, name, origin.port});
  }
}

std::optional<HttpResponse> AccessPolicy::check_request(TimePoint now, const HttpRequest& request,
                                                        bool is_public_path) {
  std::optional<HttpResponse> rejection = check_authorization(request, is_public_path);
  // A page needs many files, and a whole audience may share one address.
  if (!rejection && is_public_path && request.token.empty()) return std::nullopt;
  // Clients without the token cannot use up the operator's requests, nor can polling use up its commands.
  const bool has_token = !rejection && (config_.token.empty() || (!is_public_path && request.token == config_.token));
  // The limit of sessions bounds these. A refusal would only bring another TLS handshake, which costs far more.
  const bool is_viewer = !config_.guest_path.empty() && request.path == config_.guest_path;
  if (is_viewer && has_token && !config_.token.empty()) return std::nullopt;
  if (client_buckets_.size() >= kMaxTrackedClientCount) client_buckets_.clear();
  const std::tuple key(request.client_address.ip, has_token, has_token && request.is_put);
  if (!client_buckets_.try_emplace(key, kMaxRequestsPerSecond).first->second.take_token(now)) {
    return make_text_response(429, fmt::format("more than {} requests per second", kMaxRequestsPerSecond));
  }
  return rejection;
}

std::optional<HttpResponse> AccessPolicy::check_authorization(const HttpRequest& request, bool is_public_path) const {
  const std::optional<Origin> own_origin = parse_authority(request.host, config_.is_secure);
  const bool is_known_host = own_origin && config_.host_names.contains(own_origin->host_name);
  if (!is_known_host && request.path != kHealthPath) {
    return make_text_response(403, fmt::format("Host \"{}\" is not in http.allowed_hosts", request.host));
  }
  if (!request.origin.empty()) {
    const std::optional<Origin> origin = parse_origin(request.origin);
    // A proxy that terminates TLS gives the same host the scheme https.
    const bool is_own_origin = is_known_host && (origin == own_origin || origin == parse_authority(request.host, true));
    if (!origin || (!is_own_origin && std::ranges::find(config_.origins, *origin) == config_.origins.end())) {
      return make_text_response(403, fmt::format("Origin \"{}\" is not in http.allowed_origins", request.origin));
    }
  }
  if (!is_public_path && !config_.guest_path.empty() && is_guest_token(request.token)) {
    if (request.path == config_.guest_path || request.path == config_.director_path) return std::nullopt;
    return make_text_response(403, "a guest's link opens only the viewer");
  }
  const std::string& token = config_.token;
  if (token.empty() && !is_public_path && request.is_forwarded) {
    return make_text_response(
        401, "a request through a proxy, or in HTTP/1.0, needs the token, and this gateway has no http.token_file");
  }
  if (!token.empty() && !is_public_path &&
      (request.token.size() != token.size() || CRYPTO_memcmp(request.token.data(), token.data(), token.size()) != 0)) {
    return make_text_response(401, "the bearer token is missing or differs from http.token_file");
  }
  return std::nullopt;
}

std::string load_token_file(const std::filesystem::path& path) {
  constexpr size_t kMinTokenLength = 16;
  constexpr size_t kMaxTokenLength = 256;
  std::string token = read_private_file(path, 4096);
  if (token.starts_with("\xEF\xBB\xBF")) token.erase(0, 3);
  token.erase(token.find_last_not_of(" \t\r\n") + 1).erase(0, token.find_first_not_of(" \t\r\n"));
  const auto is_token_character = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  };
  if (token.size() < kMinTokenLength || token.size() > kMaxTokenLength ||
      !std::ranges::all_of(token, is_token_character)) {
    throw InputError(fmt::format(
        "{}: a token has {} to {} ASCII letters, digits, '-', '_' or '.'; `openssl rand -hex 32` prints one",
        path.string(), kMinTokenLength, kMaxTokenLength));
  }
  return token;
}

}  // namespace viewcast
