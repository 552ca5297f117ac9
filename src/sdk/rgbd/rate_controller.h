// Finds the coarseness at which one layer of the payload has its target size.
//
// A coarseness of c multiplies the layer's depth step by c, and its JPEG quantizer by the square root of c. The size
// then falls about as a power of c, so the controller takes secant steps on log(size) over log(c). It measures the
// exponent whenever it has moved c by enough to tell its effect from a change of the scene.
#pragma once

#include <cstddef>

namespace viewcast::rgbd {

class RateController {
 public:
  static constexpr double kMaxCoarseness = 64;

  // A target_size of 0 selects the finest coding.
  void set_target_size(size_t target_size);
  // `size` is of the layer as encoded with get_coarseness. Returns whether another coarseness would bring it much
  // closer to the target.
  bool record_size(size_t size);
  [[nodiscard]] double get_coarseness() const { return coarseness_; }
  // Whether the last size was far above the target, and a coarser coding exists.
  [[nodiscard]] bool was_far_too_large() const;

 private:
  void update_coarseness();

  size_t target_size_ = 0;
  double coarseness_ = 1;
  double exponent_ = 0.3;  // The size is proportional to coarseness to the power of -exponent_.
  double last_coarseness_ = 1;
  double last_size_ = 0;
};

}  // namespace viewcast::rgbd
