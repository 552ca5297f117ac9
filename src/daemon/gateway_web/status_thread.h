// Makes the responses to status requests. Each waits for the gateway's thread and formats a large document, which on
// the listener's thread would delay the browsers' frames.
//
// Requests for one path that are waiting share a response. It is always read after they arrived.
#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

#include "platform/http/http_types.h"

namespace viewcast {

class StatusThread {
 public:
  using Handler = std::function<HttpResponse(const std::string& path)>;
  using ResponsePoll = decltype(HttpResponse::poll_deferred_response);

  // An exception of handle_request becomes a response with the status 500.
  explicit StatusThread(Handler handle_request);

  // Thread-safe. The result never blocks. `notify`, unless it is empty, is called once the result has a response.
  ResponsePoll request_status(const std::string& path, WebSocketNotifier notify = {});

 private:
  struct PendingRequest {
    std::string path;
    std::promise<HttpResponse> promise;
    std::shared_future<HttpResponse> response = promise.get_future();
    std::vector<WebSocketNotifier> notifiers;
  };

  void answer_requests(const std::stop_token& stop_token);

  Handler handle_request_;
  std::mutex mutex_;
  std::condition_variable_any request_signal_;
  std::deque<PendingRequest> requests_;  // At most one for each path.
  std::jthread thread_;                  // Last, because it uses the other members.
};

}  // namespace viewcast
