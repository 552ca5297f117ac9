#include "platform/time_source/time_source.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include <vector>

#include "platform/files/file_descriptor.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/native_address.h"
#include "platform/runtime/process_clock.h"
#include "platform/time_source/chrony_protocol.h"

namespace viewcast {
namespace {

// Further sources are ignored. chronyd has 4 for each pool by default.
constexpr uint32_t kMaxSourceCount = 64;
// The relative precision of a floating-point number in a reply.
constexpr int64_t kFloatPrecision = 1 << 23;

// A series of requests that share one timeout.
class ChronyQuery {
 public:
  explicit ChronyQuery(const SocketAddress& address)
      : family_(address.is_ipv4() ? AF_INET : AF_INET6),
        descriptor_(socket(family_, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
    const NativeAddress native = to_native_address(address, family_);
    if (connect(descriptor_.get(), &native.generic, sizeof(native)) != 0) deadline_ = kDistantPast;
  }

  std::optional<ChronyTracking> request_tracking() {
    return send_request(ChronyCommand::kTracking, parse_tracking_reply);
  }

  std::vector<ChronySample> request_used_samples(const ChronyTracking& tracking) {
    const uint32_t source_count = send_request(ChronyCommand::kSourceCount, parse_source_count_reply).value_or(0);
    const auto parse_reply = [&](ByteSpan packet, uint32_t sequence) {
      return parse_source_reply(packet, sequence, tracking);
    };
    std::vector<ChronySample> samples;
    for (uint32_t index = 0; index < std::min(source_count, kMaxSourceCount); ++index) {
      const std::optional<ChronySample> sample = send_request(ChronyCommand::kSourceData, parse_reply, index);
      if (sample && sample->is_used) samples.push_back(*sample);
    }
    return samples;
  }

 private:
  template <typename Parser>
  std::invoke_result_t<Parser, ByteSpan, uint32_t> send_request(ChronyCommand command, Parser parse_reply,
                                                                uint32_t source_index = 0) {
    const TimePoint now = read_process_clock();
    const auto sequence = static_cast<uint32_t>(now.time_since_epoch().count());
    ChronyPacket packet = encode_chrony_request(command, sequence, source_index);
    pollfd request{.fd = descriptor_.get(), .events = POLLIN};
    if (now >= deadline_ || send(descriptor_.get(), packet.data(), packet.size(), 0) < 0 ||
        poll(&request, 1, static_cast<int>((deadline_ - now) / 1ms)) <= 0) {
      return std::nullopt;
    }
    const ssize_t size = recv(descriptor_.get(), packet.data(), packet.size(), 0);
    return size < 0 ? std::nullopt : parse_reply(ByteSpan(packet).first(static_cast<size_t>(size)), sequence);
  }

  int family_;
  FileDescriptor descriptor_;
  TimePoint deadline_ = read_process_clock() + kReferenceReadingInterval;
};

}  // namespace

TimeSourceResult TimeSource::read_chrony(const SocketAddress& address) {
  const auto describe_problem = [&](const char* text) {
    return fmt::format("chronyd at {} {}", format_socket_address(address), text);
  };
  ChronyQuery query(address);
  // The timeout of `query` ends the loop.
  while (true) {
    const ClockSample before = sample_wall_clock();
    const std::optional<ChronyTracking> tracking = query.request_tracking();
    const ClockSample after = sample_wall_clock();
    if (!tracking) return {.problem = describe_problem("does not answer"), .is_present = false};
    if (!tracking->is_synchronized) return {.problem = describe_problem("is not synchronized to a source")};
    const std::vector<ChronySample> samples = query.request_used_samples(*tracking);
    // The samples' offsets are relative to chronyd's time, so it must not have been adjusted meanwhile.
    const std::optional<ChronyTracking> later_tracking = query.request_tracking();
    if (!later_tracking || later_tracking->update_id != tracking->update_id) continue;
    if (samples.empty())
      return {.problem = describe_problem(
                  "lists no selected source: check `chronyc sources`, and that opencommands allows it")};
    const Duration error = chrony_error_bound_.update_bound(after.time, after.get_offset() + tracking->correction,
                                                            tracking->skew, samples);
    // The correction is of some time between the samples, so it is uncertain by what the wall clock has moved
    // meanwhile.
    const Duration movement = std::chrono::abs(after.get_offset() - before.get_offset());
    const Duration rounding_error = std::chrono::abs(tracking->correction) / kFloatPrecision;
    return {.reading = ReferenceReading{.local_time = after.time,
                                        .reference_time = after.value + tracking->correction,
                                        .error = error + movement + rounding_error + after.error}};
  }
}

TimeSourceResult TimeSource::take_reading() {
  if (config_.chrony_address) return read_chrony(*config_.chrony_address);
  if (!config_.wall_clock_error) return {.problem = "time.source is \"none\"", .is_present = false};
  const ClockSample sample = sample_wall_clock();
  return {.reading = ReferenceReading{.local_time = sample.time,
                                      .reference_time = sample.value,
                                      .error = *config_.wall_clock_error + sample.error}};
}

}  // namespace viewcast
