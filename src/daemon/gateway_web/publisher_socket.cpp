#include "daemon/gateway_web/publisher_socket.h"

#include <nlohmann/json.hpp>

#include "core/data_tracks/data_track_service.h"
#include "core/privacy/air_switch.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

std::string answer_request(TimePoint now, Gateway& gateway, uint64_t session_id, const PageRequest& request,
                           TimePoint arrival_time) {
  constexpr std::array kOutcomeNames{"accepted", "not_serving", "refused"};
  const PageResponse response = gateway.get_data_tracks().receive_page_request(now, session_id, request);
  return nlohmann::json{{"id", request.id},
                        {"time_us", arrival_time.time_since_epoch() / 1us},
                        {"outcome", kOutcomeNames.at(static_cast<size_t>(response.outcome))},
                        {"error", response.error},
                        {"is_off_air", gateway.get_air_switch().get_state().is_off_air(std::nullopt)}}
      .dump();
}

}  // namespace

PublisherSocket::PublisherSocket(const GatewayThread& thread, WebSocketNotifier notify,
                                 std::function<bool()> is_authorized)
    : thread_(thread),
      notify_(std::move(notify)),
      is_authorized_(std::move(is_authorized)),
      session_id_(generate_seed()) {}

PublisherSocket::~PublisherSocket() {
  if (!has_posted_request_) return;
  thread_.host.post_required_task([&gateway = thread_.gateway, session_id = session_id_](TimePoint now) {
    gateway.get_data_tracks().close_page_session(now, session_id);
  });
}

void PublisherSocket::receive_message(ByteSpan message) {
  std::optional<PageRequest> request = parse_page_request(message);
  has_failed_ = is_closed() || !request || ++pending_request_count_ > kMaxPendingRequestCount;
  if (has_failed_ || !request) return;
  has_failed_ =
      !thread_.host.post_task([&gateway = thread_.gateway, session_id = session_id_, outbox = outbox_, notify = notify_,
                               request = std::move(*request), arrival_time = read_process_clock()](TimePoint now) {
        gateway.get_data_tracks().wait_for_page_commands(
            [outbox, notify, response = answer_request(now, gateway, session_id, request, arrival_time)] {
              {
                const std::scoped_lock lock(outbox->mutex);
                outbox->responses.push_back(response);
              }
              notify();
            });
      });
  has_posted_request_ |= !has_failed_;
}

std::optional<ByteVector> PublisherSocket::take_message() {
  const std::scoped_lock lock(outbox_->mutex);
  if (outbox_->responses.empty()) return std::nullopt;
  ByteVector message(outbox_->responses.front().begin(), outbox_->responses.front().end());
  outbox_->responses.pop_front();
  --pending_request_count_;
  return message;
}

}  // namespace viewcast
