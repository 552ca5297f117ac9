// Decides at the source whether a key frame is worth its bytes. Values are in frames times 1 / rank times utility.
//
// Asking now gains the waiting viewers' weight for each frame until the camera's own next key frame. The
// KeyframeScheduler gives its cost. Viewers of an optional layer wait if that gain is below the cost.
// Otherwise the request is delayed until their loss outweighs the cost, so that one key frame serves several sites. A
// viewer without a lower layer has a blank, so its wait is bounded. See journal/key-frames.md.
#pragma once

#include <optional>

#include "core/base/units.h"

namespace viewcast {

// For how long the price of a key frame may keep a viewer without any layer waiting, however low its weight.
inline constexpr Duration kMaxKeyframeWaitTime = 600ms;

// All that wait for one track's key frame.
class KeyframeDemand {
 public:
  explicit KeyframeDemand(Duration period) : period_(period) {}

  // answer_count is the number of recent key frames that have answered this waiter. It has probably lost them, so each
  // halves its weight.
  void add_waiter(float weight, bool is_optional, Duration wait_time, int answer_count = 0);

  // Changes what the camera is asked for, and not when.
  void require_all_layers() { requires_all_layers_ = true; }

  // Whether a key frame of this layer alone serves all that wait.
  [[nodiscard]] bool is_one_layer_sufficient() const { return is_optional_ && !requires_all_layers_; }
  // So far, and in the near future if the camera is not asked.
  [[nodiscard]] double get_expected_loss() const { return expected_loss_; }
  // `periodic_wait_time` is the time until the camera's own next key frame, if that is known.
  [[nodiscard]] bool is_request_due(double keyframe_cost, std::optional<Duration> periodic_wait_time) const;

 private:
  Duration period_;
  double weight_ = 0;
  double expected_loss_ = 0;
  bool is_optional_ = true;
  bool is_urgent_ = false;
  bool requires_all_layers_ = false;
};

}  // namespace viewcast
