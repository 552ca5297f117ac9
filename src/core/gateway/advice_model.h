// The rate and the frame sizes at which each of a site's tracks serves its viewers best.
//
// A track's squared error is taken to be inversely proportional to its rate, which is 3 dB per doubling. The sum of the
// viewers' weights times that error is least when the tracks share a capacity in proportion to the square root of their
// value per copy. That gives each track a share of the uplink, and each copy a share of its link. A link with little
// slack carries less than its capacity, because all frames of a tick must cross it within that slack.
//
// A track takes the limit of a slower copy only if that copy's viewers gain more than all others lose. Otherwise they
// keep the layer below.
//
// The model reads capacities and requests, whether granted or refused, and each track's peak rate. It reads no price,
// because prices react to the advised rates at once, and that loop would oscillate. See journal/encoder-advice.md.
#pragma once

#include <span>
#include <vector>

#include "core/wire/camera_messages.h"

namespace viewcast {

// A copy that the source sends, or is asked to send. Rates count frame bytes.
struct RequestedCopy {
  SiteId child = SiteId::kNone;
  float value = 0;
  Duration slack{};  // From a frame's publication until its last byte must have left.
  BitRate link_capacity;
};

struct AdvisedTrack {
  Duration period{};
  BitRate peak_rate;           // Stands for the rate at which the encoder has its full quality. Positive.
  float local_value = 0;       // To the viewers of the source's own site.
  bool is_base_layer = false;  // Layer 0 of several.
  bool is_upper_layer = false;
  std::vector<RequestedCopy> copies;
};

// The caller sets is_requested.
std::vector<LayerAdvice> derive_advice(BitRate uplink_capacity, std::span<const AdvisedTrack> tracks);

}  // namespace viewcast
