#include "daemon/gateway_web/air_off_socket.h"

#include <nlohmann/json.hpp>

namespace viewcast {

void AirOffSocket::receive_message(ByteSpan /*message*/) try {
  if (!response_.poll_deferred_response) return;
  if (std::optional<HttpResponse> response = response_.poll_deferred_response()) response_ = std::move(*response);
} catch (const std::runtime_error& error) {
  response_ = make_text_response(500, error.what());
}

std::optional<ByteVector> AirOffSocket::take_message() {
  if (response_.poll_deferred_response || std::exchange(is_answered_, true)) return std::nullopt;
  const std::string text = nlohmann::json{
      {"status", response_.status_code},
      {"entity_tag", response_.entity_tag},
      {"body", response_.body}}.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return ByteVector(text.begin(), text.end());
}

}  // namespace viewcast
