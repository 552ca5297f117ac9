// The relay job on a Zenoh router with TLS. The variant "one-thread" gives each of its runtimes one worker.
#include <fmt/core.h>
#include <unistd.h>

#include "relay/relay_job.h"
#include "zenoh_session.h"

namespace viewcast {
namespace {

const ZenohSession::Settings::value_type kQueueSetting = {"transport/link/tx/queue/size/data", "16"};

std::string format_endpoints() {
  return fmt::format(R"(["tls/127.0.0.1:{}"])", kRelayPort);
}

ZenohSession::Settings make_client_settings() {
  return {{"mode", R"("client")"}, {"connect/endpoints", format_endpoints()}, kQueueSetting};
}

void run_relay(const RelayOptions& options) {
  if (options.variant == "one-thread") setenv("ZENOH_RUNTIME", "(rx: (worker_threads: 1), tx: (worker_threads: 1))", 1);
  const ZenohSession session(options.tls_directory,
                             {{"mode", R"("router")"}, {"listen/endpoints", format_endpoints()}, kQueueSetting});
  while (true) pause();
}

void run_source(const RelayOptions& options, FrameSource& source) {
  ZenohSession session(options.tls_directory, make_client_settings());
  std::vector<const z_loaned_publisher_t*> publishers(options.stream_count);
  for (size_t index = 0; index < publishers.size(); ++index) {
    publishers[index] =
        session.declare_publisher(fmt::format("stream/{}", index), Z_PRIORITY_DATA, Z_CONGESTION_CONTROL_BLOCK);
  }
  source.publish_frames([&](const FrameSource::Frame& frame) {
    ZenohSession::publish_payload(publishers[frame.stream_index], frame.bytes);
  });
}

void run_sink(const RelayOptions& options, uint16_t /*sink_index*/, SinkRecord& record) {
  ZenohSession session(options.tls_directory, make_client_settings());
  session.declare_subscriber("stream/*", [&](ByteSpan payload) { record.record_frame(payload); });
  while (true) pause();
}

}  // namespace
}  // namespace viewcast

int main(int argument_count, char** arguments) {
  using namespace viewcast;
  return run_relay_benchmark({"zenoh", {"default", "one-thread"}, run_relay, run_source, run_sink}, argument_count,
                             arguments);
}
