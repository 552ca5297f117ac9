// Which layers of a large audience the gateway has CPU time for.
//
// A claim is one layer of one viewer's stream, or the whole stream if the viewer needs whole frames. Claims are
// admitted in this order, up to the rate of the CpuBudget:
//  1. those of the viewers inside the studio: layer 0 of each rank, and then each further layer of each rank;
//  2. layer 0 of all ranks of one outside viewer after another, in order of arrival, and guests last;
//  3. the further layers of outside viewers, by layer and rank;
//  4. retained streams.
// So an overloaded gateway first sheds upper layers, and then refuses the viewers that came last.
//
// Handshakes rank between those two steps. While a crowd arrives at a saturated loop, no upper layer is sent. If frames
// are late even so, the NewcomerGate closes. Only a loop that stays saturated without handshakes refuses whole viewers.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/gateway/last_hop_admission.h"
#include "core/gateway/newcomer_gate.h"
#include "core/last_hop/cpu_budget.h"

namespace viewcast {

enum class ViewerClass : uint8_t { kInside, kOutside, kGuest };

struct CpuViewer {
  ViewerClass viewer_class = ViewerClass::kInside;
  uint64_t arrival_index = 0;
  bool accepts_partial_frames = false;
  std::span<const LastHopStream> streams;  // In rank order.
};

class CpuAdmission {
 public:
  // Sending a layer of a frame takes as much CPU time as sending this many more bytes.
  static constexpr double kLayerCostBytes = 4000;
  // This takes a few percent of a core, so refusing it would not end an overload.
  static constexpr BitRate kMinRate = BitRate::from_mbps(200);
  // A saturated loop sheds once a viewer's frames wait this long, or after this many samples.
  static constexpr Duration kMaxBatchWait = 120ms;
  static constexpr size_t kMaxBusySampleCount = 8;
  // The same while it refuses whole viewers.
  static constexpr size_t kMaxRefusingSampleCount = 24;

  explicit CpuAdmission(Duration frame_period) : layer_cost_(BitRate::from_transfer(kLayerCostBytes, frame_period)) {}

  // Takes effect with the next update_cutoff. batch_wait is Transport::take_max_batch_wait.
  void record_load(double busy_share, Duration batch_wait);
  // Whether claims are refused, or soon will be.
  [[nodiscard]] bool is_overloaded() const { return cutoff_ || is_batch_wait_long_; }
  // For a gateway that is a standby, or has few viewers.
  void record_no_load();
  // Whether to start a handshake with a viewer that claims viewer_class.
  bool accept_newcomer(ViewerClass viewer_class, size_t queued_hello_count) {
    return gate_.accept_newcomer(queued_hello_count, viewer_class < claim_sums_.lowest_served_class);
  }
  void add_claims(const CpuViewer& viewer);
  // Sets the cutoff for the claims that were added since the previous call.
  void update_cutoff();

  // The first layer of viewer.streams[index] that is refused, or kMaxLayerCount. Without accepts_partial_frames that is
  // 0 or kMaxLayerCount. It does not examine other viewers.
  [[nodiscard]] uint8_t get_layer_limit(const CpuViewer& viewer, size_t index) const;

 private:
  using Key = std::array<uint64_t, 4>;

  struct ClaimSums {
    BitRate rate;
    BitRate base_rate;          // Of layer 0 of the ranked streams.
    BitRate inside_upper_rate;  // It precedes the base_rate of outside viewers.
    bool has_outside_viewer = false;
    ViewerClass lowest_served_class = ViewerClass::kInside;

    // The least rate at which no viewer is refused.
    [[nodiscard]] BitRate get_essential_rate() const {
      return base_rate + (has_outside_viewer ? inside_upper_rate : BitRate());
    }
  };
  // What the arrival of viewers means for the next cutoff.
  enum class Arrivals : uint8_t {
    kNone,
    kSome,     // Their handshakes add to the load, so no viewer is refused.
    kWaiting,  // Some are deferred, so no upper layer is sent.
    kCrowd,    // Both.
  };

  static Key get_key(const CpuViewer& viewer, size_t index, uint8_t layer);

  BitRate layer_cost_;
  CpuBudget budget_;
  std::vector<std::pair<Key, BitRate>> claims_;  // Only while the budget may be limited.
  size_t busy_sample_count_ = 0;
  bool is_batch_wait_long_ = false;
  NewcomerGate gate_;
  Arrivals arrivals_ = Arrivals::kNone;
  ClaimSums added_sums_;
  ClaimSums claim_sums_;  // Of the last cutoff.
  BitRate admitted_rate_;
  std::optional<Key> cutoff_;  // The first refused claim.
};

}  // namespace viewcast
