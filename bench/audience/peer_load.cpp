// The load of audience_load for a publish/subscribe server such as nginx with Nchan. One publisher sends one message
// for each instant to /publish, and every subscriber of /subscribe verifies it. Prints a JSON summary.
#include <CLI/CLI.hpp>
#include <csignal>
#include <deque>
#include <iostream>
#include <thread>

#include "frame_pattern.h"
#include "websocket_client.h"

namespace viewcast {
namespace {

constexpr Duration kFrameInterval = 66'667us;

struct PeerOptions {
  uint16_t port = 0;
  uint32_t subscriber_count = 0;
  uint32_t thread_count = 1;
  uint32_t message_size = 25'000;
  int64_t window_start_us = 0;
  int64_t window_end_us = 0;

  [[nodiscard]] std::string format_authority() const { return "127.0.0.1:" + std::to_string(port); }
};

struct Subscribers final : WebSocketListener {
  explicit Subscribers(const PeerOptions& options)
      : window_start_us(options.window_start_us), window_end_us(options.window_end_us) {}

  void handle_open(WebSocketClient& /*client*/) override {}
  void handle_message(WebSocketClient& /*client*/, std::shared_ptr<const ByteVector> message) override {
    const std::optional<PayloadLabel> label = verify_payload(*message);
    if (!label) ++violation_count;
    if (!label || label->capture_time_us < window_start_us || label->capture_time_us >= window_end_us) return;
    ++message_count;
    latency.add_sample(read_monotonic_clock() - TimePoint(label->capture_time_us * 1us));
  }
  void handle_close(WebSocketClient& /*client*/) override { ++closed_count; }

  int64_t window_start_us;
  int64_t window_end_us;
  ClientLoop loop;
  std::deque<WebSocketClient> clients;
  uint64_t message_count = 0;
  uint64_t violation_count = 0;
  uint64_t closed_count = 0;
  DurationHistogram latency;
};

struct Publisher final : WebSocketListener {
  void handle_open(WebSocketClient& /*client*/) override {}
  void handle_message(WebSocketClient& /*client*/, std::shared_ptr<const ByteVector> /*message*/) override {}
  void handle_close(WebSocketClient& /*client*/) override { throw std::runtime_error("the server closed /publish"); }
};

// Returns the number of messages in the window.
uint64_t publish_messages(const PeerOptions& options) {
  ClientLoop loop;
  Publisher listener;
  WebSocketClient client(loop, listener);
  client.open_connection({options.format_authority(), "/publish", "", options.subscriber_count});
  uint64_t message_count = 0;
  const TimePoint end_time(options.window_end_us * 1us);
  for (TimePoint time = read_monotonic_clock() + 1s; time < end_time; time += kFrameInterval) {
    loop.run_until(time);
    const int64_t time_us = time.time_since_epoch() / 1us;
    client.send_message(make_payload({.capture_time_us = time_us, .size = options.message_size}));
    if (time_us >= options.window_start_us) ++message_count;
  }
  return message_count;
}

nlohmann::json run_load(const PeerOptions& options) {
  std::deque<Subscribers> groups;
  std::vector<std::jthread> threads;
  threads.reserve(options.thread_count);
  for (uint32_t first_index = 0; first_index < options.thread_count; ++first_index) {
    threads.emplace_back([&options, first_index, &group = groups.emplace_back(options)] {
      for (uint32_t index = first_index; index < options.subscriber_count; index += options.thread_count) {
        group.clients.emplace_back(group.loop, group)
            .open_connection({options.format_authority(), "/subscribe", "", index});
        group.loop.run_until(read_monotonic_clock() + 1ms);
      }
      group.loop.run_until(TimePoint(options.window_end_us * 1us) + 600ms);
      group.clients.clear();
    });
  }
  const uint64_t published_count = publish_messages(options);
  threads.clear();
  Subscribers total(options);
  for (const Subscribers& group : groups) {
    total.message_count += group.message_count;
    total.violation_count += group.violation_count;
    total.closed_count += group.closed_count;
    total.latency.add_histogram(group.latency);
  }
  return {{"frame_share",
           static_cast<double>(total.message_count) / static_cast<double>(published_count * options.subscriber_count)},
          {"payload_bytes", total.message_count * options.message_size},
          {"latency_ms", total.latency.format_counts()},
          {"closed_count", total.closed_count},
          {"violations", {{"integrity", total.violation_count}}}};
}

}  // namespace
}  // namespace viewcast

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  viewcast::PeerOptions options;
  CLI::App application("Load a publish/subscribe server as audience_load loads an edge");
  application.add_option("--port", options.port)->required();
  application.add_option("--subscriber-count", options.subscriber_count)->required()->check(CLI::PositiveNumber);
  application.add_option("--thread-count", options.thread_count)->check(CLI::PositiveNumber);
  application.add_option("--message-size", options.message_size)->check(CLI::Range(16, 0xFFFF));
  application.add_option("--window-start-us", options.window_start_us, "On CLOCK_MONOTONIC")->required();
  application.add_option("--window-end-us", options.window_end_us)->required();
  CLI11_PARSE(application, argument_count, arguments);
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::cout << viewcast::run_load(options).dump() << '\n';
}
