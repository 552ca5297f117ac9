#include "sdk/client/air_follower.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr Duration kMaxJoinDelay = 1s;

}  // namespace

AirFollower::AirFollower(Transport& transport, const Identity& identity)
    : transport_(transport),
      camera_index_(identity.role == Role::kCamera ? std::optional(identity.index) : std::nullopt) {}

void AirFollower::add_gateway(TimePoint now, PeerId gateway, size_t dialed_address_count) {
  dialed_address_count_ = dialed_address_count;
  gateways_.try_emplace(gateway);
  send_reports(now);
}

void AirFollower::receive_report(TimePoint now, PeerId gateway, ByteSpan bytes) {
  const uint64_t previous_revision = replica_.get_revision();
  const auto report = decode_message<AirReport>(bytes);
  if (!report || !replica_.merge_report(now, *report)) return;
  gateways_[gateway] = std::clamp<Duration>(report->join_delay, 0us, kMaxJoinDelay);
  is_informed_ |= report->phase == ProcessPhase::kRunning;
  if (report->phase == ProcessPhase::kRunning && report->query_number == query_number_) verified_time_ = query_time_;
  if (replica_.get_revision() != previous_revision) send_reports(now);
}

InputPrivacy AirFollower::poll_input_privacy(TimePoint now, TimePoint input_time,
                                             std::optional<uint16_t> camera_index) {
  if (is_informed_ && input_time <= verified_time_)
    return replica_.is_private(camera_index, input_time) ? InputPrivacy::kPrivate : InputPrivacy::kPublic;
  if (verified_time_ == query_time_ && now > query_time_) {
    ++query_number_;
    query_time_ = now;
    send_reports(now);
  }
  return InputPrivacy::kUndecided;
}

Duration AirFollower::get_join_delay() const {
  return gateways_.empty() ? 0us : std::ranges::max(std::views::values(gateways_));
}

void AirFollower::report_closure(TimePoint now) {
  if (std::exchange(phase_, ProcessPhase::kClosed) != ProcessPhase::kClosed) send_reports(now);
}

void AirFollower::send_reports(TimePoint now) {
  AirReport report = replica_.make_report(now, phase_);
  report.dialed_address_count = dialed_address_count_;
  report.query_number = query_number_;
  for (const PeerId gateway : std::views::keys(gateways_))
    transport_.set_state(now, gateway, Topic::kAirReport, encode_message(report));
}

void PictureHistory::record_frame(const FrameInfo& info, Duration lookahead, Duration retention_time) {
  std::map<TimePoint, TimePoint>& starts = chain_starts_.at(info.track.layer);
  if (info.is_keyframe) starts[info.capture_time] = info.capture_time - info.clock_error - lookahead;
  while (starts.size() > 1 && std::next(starts.begin())->first < info.capture_time - retention_time) {
    starts.erase(starts.begin());
  }
}

TimePoint PictureHistory::find_oldest_picture_time(const FrameInfo& info) const {
  TimePoint oldest_time = kNever;
  for (const auto& starts : chain_starts_ | std::views::take(info.track.layer + 1)) {
    const auto next_start = starts.upper_bound(info.capture_time);
    if (next_start == starts.begin()) return kDistantPast;
    oldest_time = std::min(oldest_time, std::prev(next_start)->second);
  }
  return oldest_time;
}

}  // namespace viewcast
