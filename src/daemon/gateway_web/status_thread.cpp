#include "daemon/gateway_web/status_thread.h"

#include <algorithm>

namespace viewcast {

StatusThread::StatusThread(Handler handle_request)
    : handle_request_(std::move(handle_request)),
      thread_([this](const std::stop_token& stop_token) { answer_requests(stop_token); }) {}

StatusThread::ResponsePoll StatusThread::request_status(const std::string& path, WebSocketNotifier notify) {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find(requests_, path, &PendingRequest::path);
  PendingRequest& request = entry != requests_.end() ? *entry : requests_.emplace_back(PendingRequest{.path = path});
  if (notify) request.notifiers.push_back(std::move(notify));
  request_signal_.notify_one();
  return [response = request.response] {
    return response.wait_for(0s) == std::future_status::ready ? std::optional(response.get()) : std::nullopt;
  };
}

void StatusThread::answer_requests(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!request_signal_.wait(lock, stop_token, [this] { return !requests_.empty(); })) return;
    PendingRequest request = std::move(requests_.front());
    requests_.pop_front();
    lock.unlock();
    try {
      request.promise.set_value(handle_request_(request.path));
    } catch (const std::exception& error) {
      request.promise.set_value(make_text_response(500, error.what()));
    }
    for (const WebSocketNotifier& notify : request.notifiers) notify();
  }
}

}  // namespace viewcast
