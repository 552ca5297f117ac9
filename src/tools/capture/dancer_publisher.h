// Publishes the positions of the dancers that a rig's cameras see.
//
// A gateway cannot tell which cameras a message derives from. So each sample of frames waits until a gateway has stated
// the air state, which takes one round trip, and a public message then omits the cameras that were off the air.
#pragma once

#include <deque>
#include <list>

#include "tools/capture/camera_pipeline.h"
#include "viewcast/tracks.hpp"

namespace viewcast::capture {

inline constexpr int kDancerMessagesPerSecond = 8;

class DancerPublisher {
 public:
  DancerPublisher(const ConnectionOptions& connection, float floor_height_meters);

  // Call it kDancerMessagesPerSecond times a second.
  void publish_dancers(const std::list<CameraPipeline>& pipelines);

 private:
  struct CameraFrame : BaseLayer {
    uint16_t camera_index = 0;
  };
  struct Sample {
    Duration time;  // After the exposure of each frame.
    std::vector<CameraFrame> frames;
  };

  // Returns false, and publishes nothing, while the sample's privacy is undecided.
  bool try_publish_sample(const Sample& sample);
  void publish_frames(const std::vector<CameraFrame>& frames, bool is_private);

  TrackClient client_;
  ConnectionLog connection_log_;
  float floor_height_meters_;
  std::deque<Sample> samples_;
  int64_t previous_time_us_ = 0;
};

}  // namespace viewcast::capture
