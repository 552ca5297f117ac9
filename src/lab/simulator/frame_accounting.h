// Where the deadline of the frames that viewers got from other sites went, and what the uplinks' bytes were spent on.
#pragma once

#include <array>
#include <string>

#include "lab/simulator/site_trace.h"

namespace viewcast::simulator {

// "propagation" is that of the fastest path, and "serialization" that at the source's uplink or the viewer's downlink,
// whichever is slower. With "camera", they are the roofline. The stages sum to the deadline.
inline constexpr std::array<std::string_view, 8> kDeadlineStageNames{"camera",
                                                                     "first_hop",
                                                                     "propagation",
                                                                     "serialization",
                                                                     "queues_and_detours",
                                                                     "rest_of_instant",
                                                                     "last_hop_and_playout",
                                                                     "unused"};

// Means over the highest layer of each delivered frame.
using StageMilliseconds = std::array<double, kDeadlineStageNames.size()>;

struct FrameAccounting {
  StageMilliseconds keyframe_stages{};  // Of inter-coded layers.
  StageMilliseconds other_frame_stages{};
  // Of the bytes that all uplinks carried after the warm-up, the payload that a viewer of the receiving site got.
  double shown_byte_share = 0;
};

// `trace` has run `simulation` to its end.
FrameAccounting account_for_frames(Simulation& simulation, const SiteTrace& trace);
std::string format_frame_accounting(const FrameAccounting& accounting);

}  // namespace viewcast::simulator
