#include "core/link/mtu_prober.h"

#include <algorithm>
#include <utility>

namespace viewcast {
namespace {

constexpr size_t kEthernetMtu = 1500;
// Loopback, jumbo frames, Ethernet, PPPoE, WireGuard and other tunnels.
constexpr std::array<size_t, 6> kCandidates = {kMaxMtu, 9000, kEthernetMtu, 1492, 1420, 1360};
constexpr size_t kFirstRemoteCandidate = 2;
constexpr size_t kProbesPerCandidate = 2;
constexpr Duration kAckMargin = 10ms;
constexpr Duration kFirstSearchInterval = 1s;
constexpr Duration kMaxSearchInterval = 60s;

}  // namespace

MtuProber::MtuProber(PeerPath& path)
    : path_(path),
      candidates_(std::span(kCandidates).subspan(path.is_local() ? 0 : kFirstRemoteCandidate)),
      search_interval_(kFirstSearchInterval) {}

void MtuProber::set_enabled(TimePoint now, bool is_enabled) {
  if (is_enabled && !is_enabled_) path_.request_timer(now);
  is_enabled_ = is_enabled;
}

void MtuProber::receive_probe(TimePoint now, size_t plaintext_size) {
  size_to_acknowledge_ = std::max<uint32_t>(size_to_acknowledge_, plaintext_size);
  path_.request_timer(now);
}

void MtuProber::receive_ack(const MtuAckChunk& ack) {
  const size_t mtu = ack.plaintext_size + path_.get_packet_overhead();
  if (std::ranges::find(candidates_, mtu) != candidates_.end()) mtu_ = std::max(mtu_, mtu);
}

void MtuProber::restart_search(TimePoint now) {
  if (mtu_ == kBaseMtu) return;
  mtu_ = kBaseMtu;
  has_search_ended_ = false;
  probe_index_ = 0;
  search_interval_ = kFirstSearchInterval;
  probe_time_ = now;
  path_.request_timer(now);
}

void MtuProber::write_due_chunks(ControlWriter& writer) {
  if (size_to_acknowledge_ != 0) writer.add_chunk(MtuAckChunk{std::exchange(size_to_acknowledge_, 0)});
}

TimePoint MtuProber::send_due_probe(TimePoint now) {
  if (!is_enabled_ || mtu_ == candidates_.front()) return kNever;
  if (now < probe_time_) return probe_time_;
  // For a large audience outside the studio, jumbo frames are too rare to be worth the CPU time of their probes.
  if (path_.is_batched() && path_.uses_uplink())
    probe_index_ = std::max<size_t>(probe_index_, kFirstRemoteCandidate * kProbesPerCandidate);
  const size_t candidate_index = probe_index_ / kProbesPerCandidate;
  if (candidate_index < candidates_.size() && candidates_[candidate_index] > mtu_) {
    if (!path_.can_send_deferrable_packet(now)) return probe_time_ = now + DeferrableBudget::kRetryInterval;
    path_.record_deferrable_packet(now, candidates_[candidate_index]);
    path_.send_padding(now, candidates_[candidate_index], true);
    ++probe_index_;
    return probe_time_ = now + path_.get_round_trip_time() + kAckMargin;
  }
  has_search_ended_ = true;
  probe_index_ = 0;
  probe_time_ = now + search_interval_;
  search_interval_ = std::min(2 * search_interval_, kMaxSearchInterval);
  return probe_time_;
}

size_t MtuProber::get_expected_mtu() const {
  return has_search_ended_ || mtu_ > kBaseMtu ? mtu_ : kEthernetMtu;
}

}  // namespace viewcast
