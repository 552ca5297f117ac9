// The relay job on nats-server with TLS, and the NATS C client.
#include <fmt/core.h>
#include <nats/nats.h>

#include "child_processes.h"
#include "relay/relay_job.h"

namespace viewcast {
namespace {

void check_status(natsStatus status) {
  if (status != NATS_OK) throw std::runtime_error(fmt::format("NATS: {}", natsStatus_GetText(status)));
}

// Lives until the process is killed.
natsConnection* connect_to_relay(const RelayOptions& options) {
  natsOptions* settings = nullptr;
  natsConnection* connection = nullptr;
  check_status(natsOptions_Create(&settings));
  check_status(natsOptions_SetURL(settings, fmt::format("tls://localhost:{}", kRelayPort).c_str()));
  check_status(natsOptions_SetSecure(settings, true));
  check_status(natsOptions_LoadCATrustedCertificates(settings, (options.tls_directory + "/authority.pem").c_str()));
  check_status(natsOptions_SetSendAsap(settings, true));
  check_status(natsConnection_Connect(&connection, settings));
  return connection;
}

void run_relay(const RelayOptions& options) {
  if (options.variant == "one-thread") setenv("GOMAXPROCS", "1", 1);
  replace_process({"/usr/sbin/nats-server", "--addr=127.0.0.1", fmt::format("--port={}", kRelayPort), "--log=/dev/null",
                   "--tls", "--tlscert=" + options.tls_directory + "/server.pem",
                   "--tlskey=" + options.tls_directory + "/server.key"});
}

void run_source(const RelayOptions& options, FrameSource& source) {
  natsConnection* connection = connect_to_relay(options);
  source.publish_frames([&](const FrameSource::Frame& frame) {
    check_status(natsConnection_Publish(connection, fmt::format("stream.{}", frame.stream_index).c_str(),
                                        frame.bytes.data(), static_cast<int>(frame.bytes.size())));
  });
}

void run_sink(const RelayOptions& options, uint16_t /*sink_index*/, SinkRecord& record) {
  natsSubscription* subscription = nullptr;
  check_status(natsConnection_SubscribeSync(&subscription, connect_to_relay(options), "stream.*"));
  while (true) {
    natsMsg* message = nullptr;
    check_status(natsSubscription_NextMsg(&message, subscription, 60'000));
    record.record_frame({reinterpret_cast<const uint8_t*>(natsMsg_GetData(message)),
                         static_cast<size_t>(natsMsg_GetDataLength(message))});
    natsMsg_Destroy(message);
  }
}

}  // namespace
}  // namespace viewcast

int main(int argument_count, char** arguments) {
  using namespace viewcast;
  return run_relay_benchmark({"nats", {"default", "one-thread"}, run_relay, run_source, run_sink}, argument_count,
                             arguments);
}
