// The publisher's half of the C API.
#include <algorithm>

#include "platform/runtime/poll_timer.h"
#include "platform/runtime/process_clock.h"
#include "sdk/client/api_errors.h"
#include "sdk/client/caller_abi.h"
#include "sdk/client/publisher_endpoint.h"
#include "sdk/client/socket_host.h"

using namespace viewcast;  // NOLINT(google-build-using-namespace): the C API is in the global namespace.

struct viewcast_publisher {  // NOLINT(readability-identifier-naming): a type of the C API.
  viewcast_publisher(const ClientHost& host, const viewcast_publisher_options& options) : endpoint(host, options) {}
  viewcast_publisher(const CallerAbi& caller_abi, const viewcast_publisher_options& options)
      : abi(caller_abi),
        socket_host(std::make_unique<SocketHost>(options.connection)),
        endpoint(socket_host->get_client_host(), options) {
    socket_host->start_thread(endpoint);
  }

  CallerAbi abi;
  std::unique_ptr<SocketHost> socket_host;  // Null for a hosted publisher.
  PublisherEndpoint endpoint;
};

namespace {

// Runs `submit` on the locked endpoint, unless the publisher has been replaced, and sends what results from it.
template <typename Submit>
viewcast_result submit_capture(viewcast_publisher* publisher, Submit submit) {
  return guard_call([&] {
    {
      const auto lock = require_argument(publisher, "publisher").endpoint.lock_state();
      if (publisher->endpoint.is_replaced()) return report_error(VIEWCAST_ERROR_REPLACED, kReplacedMessage);
      submit(publisher->endpoint);
    }
    if (publisher->socket_host) publisher->socket_host->run_turn();
    return VIEWCAST_OK;
  });
}

std::vector<viewcast_layer> read_layers(const CallerAbi& abi, const viewcast_outgoing_frame& frame) {
  auto layers = abi.read_array("upper_layers", frame.upper_layers, frame.upper_layer_count, kMaxLayerCount - 1);
  layers.insert(layers.begin(),
                {.payload = frame.payload, .payload_size = frame.payload_size, .is_keyframe = frame.is_keyframe});
  return layers;
}

}  // namespace

viewcast_publisher* viewcast::create_hosted_publisher(const ClientHost& host,
                                                      const viewcast_publisher_options& options) {
  return std::make_unique<viewcast_publisher>(host, options).release();
}

Endpoint& viewcast::get_endpoint(viewcast_publisher& publisher) {
  return publisher.endpoint;
}

viewcast_result viewcast_publisher_create_with_sizes(const viewcast_publisher_options* options,
                                                     const viewcast_struct_sizes* sizes,
                                                     viewcast_publisher** publisher) {
  return create_handle(options, sizes, publisher);
}

void viewcast_publisher_destroy(viewcast_publisher* publisher) {
  const std::unique_ptr<viewcast_publisher> owner(publisher);
  if (!owner || !owner->socket_host) return;
  owner->socket_host->stop_thread();
}

int64_t viewcast_publisher_get_time_us(viewcast_publisher* publisher) {
  return publisher->endpoint.get_api_time_us();
}

int64_t viewcast_publisher_take_tick_us(viewcast_publisher* publisher) {
  const auto lock = publisher->endpoint.lock_state();
  return publisher->endpoint.to_api_time_us(publisher->endpoint.take_tick());
}

void viewcast_publisher_wait_until(viewcast_publisher* publisher, int64_t time_us) {
  if (!publisher->socket_host) return;
  const Duration time = std::min(Duration(time_us), kNever.time_since_epoch());
  for (Duration now = read_api_clock(); now < time; now = read_api_clock()) {
    sleep_precisely(time - now);
  }
}

viewcast_result viewcast_publisher_select_exposure(viewcast_publisher* publisher, int64_t capture_time_us,
                                                   bool* is_selected) {
  return submit_capture(publisher, [&](PublisherEndpoint& endpoint) {
    bool& result = require_argument(is_selected, "is_selected");
    result = endpoint.select_exposure(capture_time_us);
  });
}

viewcast_result viewcast_publisher_set_lookahead(viewcast_publisher* publisher, int64_t lookahead_us) {
  return submit_capture(publisher, [&](PublisherEndpoint& endpoint) { endpoint.set_lookahead(lookahead_us); });
}

bool viewcast_publisher_take_keyframe_request(viewcast_publisher* publisher) {
  bool is_requested = false;
  for (size_t layer_index = 0; layer_index < kMaxLayerCount; ++layer_index) {
    is_requested |= viewcast_publisher_take_layer_keyframe_request(publisher, layer_index);
  }
  return is_requested;
}

bool viewcast_publisher_take_layer_keyframe_request(viewcast_publisher* publisher, size_t layer_index) {
  const auto lock = publisher->endpoint.lock_state();
  return publisher->endpoint.take_keyframe_request(layer_index);
}

viewcast_result viewcast_publisher_get_layer_advice(viewcast_publisher* publisher, size_t layer_index,
                                                    viewcast_layer_advice* advice) {
  return guard_call([&] {
    const auto lock = require_argument(publisher, "publisher").endpoint.lock_state();
    publisher->abi.write_struct(advice, "advice", publisher->endpoint.get_layer_advice(layer_index));
  });
}

viewcast_result viewcast_publisher_publish_frame(viewcast_publisher* publisher, const viewcast_outgoing_frame* frame) {
  return submit_capture(publisher, [&](PublisherEndpoint& endpoint) {
    const viewcast_outgoing_frame copy = publisher->abi.read_struct(frame, "frame");
    endpoint.publish_frame(copy.capture_time_us, copy.capture_time_error_us, copy.tick_time_us,
                           read_layers(publisher->abi, copy));
  });
}

viewcast_result viewcast_publisher_get_status(viewcast_publisher* publisher, viewcast_publisher_status* status) {
  return guard_call([&] {
    const auto lock = require_argument(publisher, "publisher").endpoint.lock_state();
    publisher->abi.write_struct(status, "status", publisher->endpoint.get_status());
  });
}

const char* viewcast_publisher_get_connection_error(viewcast_publisher* publisher) {
  if (const char* error = publisher->socket_host ? publisher->socket_host->get_thread_error() : nullptr) return error;
  const auto lock = publisher->endpoint.lock_state();
  return publisher->endpoint.is_replaced() ? kReplacedMessage : publisher->endpoint.get_connection_error();
}

void viewcast::request_receipts(viewcast_publisher& publisher) {
  const auto lock = publisher.endpoint.lock_state();
  publisher.endpoint.request_receipts();
}

uint64_t viewcast::count_unacknowledged_frames(viewcast_publisher& publisher) {
  const auto lock = publisher.endpoint.lock_state();
  return publisher.endpoint.count_unacknowledged_frames();
}

Duration viewcast::get_space_deadline(viewcast_publisher& publisher) {
  const auto lock = publisher.endpoint.lock_state();
  return publisher.endpoint.get_space_deadline();
}
