// Removes the persons who stay in one place from the images of a room, so that they are not learned as part of it.
//
// 1. Each pixel's room depth is the farthest reading that a sixth of the images reach, which omits whoever passes by.
// 2. A pixel is free-standing if the camera sees farther on both of its sides, within 1.2 m.
// 3. A connected region of such pixels is a person if it is upright and has a person's size. Half of that height
//    suffices if limbs move around it.
// 4. In every image, the room behind a person is interpolated from both sides, which is exact for a wall or a floor.
//
// Depths cannot tell a motionless person from an object of that size, such as a mannequin, so both are removed.
#pragma once

#include "tools/depth_frames/depth_frame.h"

namespace viewcast::capture {

struct RemovedPerson {
  float height_meters = 0;    // Of the visible part.
  float distance_meters = 0;  // From the camera.
  int column = 0;             // Of the centre, in the depth image.
  int row = 0;
};

// `frames` have one sensor model. `pose` tells which image axis is vertical, and a person outside `volume` stays in the
// images.
std::vector<RemovedPerson> remove_persons(std::vector<DepthFrame>& frames, const viewcast_pose& pose,
                                          const viewcast_rgbd_extractor_options& volume);

// The depths that the room of all `frames` leaves as the foreground of each. The other pixels are 0.
std::vector<std::vector<uint16_t>> extract_moving_depths(const std::vector<DepthFrame>& frames);

}  // namespace viewcast::capture
