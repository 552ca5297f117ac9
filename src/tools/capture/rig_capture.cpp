#include "tools/capture/rig_capture.h"

#include <list>

#include "core/base/error.h"
#include "tools/capture/camera_pipeline.h"
#include "tools/capture/dancer_publisher.h"
#include "tools/capture/task_group.h"
#include "tools/depth_frames/frame_stream.h"

namespace viewcast::capture {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLastFrameSendTime = 300ms;

// A single camera works without a calibration. Its floor is then unknown, so it has no default volume.
CameraSetup load_setup(const RigFile& rig, const RigCamera& camera) {
  CameraSetup setup{
      .settings = {{kUncalibratedPose}, rig.volume.value_or(viewcast_rgbd_extractor_options{}), camera.color_scale}};
  const std::string rig_path = rig.path.string();
  if (fs::exists(rig.get_room_path(camera.index))) {
    setup.room_frames = load_frames(rig.get_room_path(camera.index));
    setup.reference = average_frames(setup.room_frames);
  }
  if (rig.cameras.size() == 1 && !fs::exists(rig.cameras_file)) {
    if (setup.room_frames.empty() && !rig.volume) {
      throw InputError(
          fmt::format("{}: nothing tells the dancers from the room; empty it, and run: viewcast capture {} "
                      "--learn-room",
                      camera.name, rig_path));
    }
    write_log_line("{}: without {}, the camera is taken to be level, 1 m high and 2.5 m from the centre of the stage",
                   camera.name, rig.cameras_file.string());
    return setup;
  }
  std::map<int, CameraCalibration> calibrations;
  if (fs::exists(rig.cameras_file)) calibrations = load_calibrations(rig.cameras_file);
  if (!calibrations.contains(camera.index)) {
    throw InputError(
        fmt::format("{0}: the camera has no pose in {1}; lay out the sheets of `viewcast calibration "
                    "markers`, and run: viewcast calibration snapshot {2} && viewcast calibration solve {2}",
                    camera.name, rig.cameras_file.string(), rig_path));
  }
  setup.settings.calibration = calibrations.at(camera.index);
  setup.settings.volume = rig.volume.value_or(kDefaultVolume);
  if (setup.room_frames.empty()) {
    write_log_line(
        "{}: everything in the capture volume is published; to remove walls and furniture, run: viewcast "
        "capture {} --learn-room",
        camera.name, rig_path);
  }
  // The pose belongs to the snapshot, so a room that was learned after a bump must not hide that bump.
  if (fs::exists(rig.get_snapshot_path(camera.index)))
    setup.reference = load_frames(rig.get_snapshot_path(camera.index))[0];
  return setup;
}

}  // namespace

void capture_rig(const RigFile& rig) {
  std::atomic<int64_t> playback_start_us = 0;
  std::list<CameraPipeline> pipelines;
  for (const RigCamera& camera : rig.cameras)
    pipelines.emplace_back(camera, load_setup(rig, camera), playback_start_us);
  std::optional<DancerPublisher> dancer_publisher;
  if (rig.dancers_connection)
    dancer_publisher.emplace(*rig.dancers_connection, rig.volume.value_or(kDefaultVolume).volume_min_meters[1]);

  std::vector<ImageSeries> series;
  for (const CameraPipeline& pipeline : pipelines) series.push_back(pipeline.get_image_series());
  const std::vector<Playlist> playlists = build_playlists(series);

  TaskGroup tasks;
  for (size_t index = 0; CameraPipeline & pipeline : pipelines) {
    const Playlist& playlist = playlists[index++];
    tasks.start_task([&](const std::stop_token& stop_token) { pipeline.read_frames(playlist, stop_token); });
    tasks.start_task([&](const std::stop_token& stop_token) { pipeline.publish_frames(stop_token); });
  }
  for (uint64_t round = 0; !tasks.wait_for_tasks(Duration(1s) / kDancerMessagesPerSecond); ++round) {
    if (std::ranges::none_of(pipelines, &CameraPipeline::is_usable)) break;
    try {
      if (dancer_publisher) dancer_publisher->publish_dancers(pipelines);
    } catch (const Error& error) {
      write_log_line("the track dancers has stopped, and the cameras continue: {}", error.what());
      dancer_publisher.reset();
    }
    if (round % kDancerMessagesPerSecond != 0) continue;
    for (CameraPipeline& pipeline : pipelines) pipeline.check_camera();
  }
  tasks.stop_tasks();
  for (CameraPipeline& pipeline : pipelines) pipeline.report_dropped_frames();
  std::this_thread::sleep_for(kLastFrameSendTime);
  for (const CameraPipeline& pipeline : pipelines) {
    if (const std::string error = pipeline.get_error(); !error.empty()) throw InputError(error);
  }
}

}  // namespace viewcast::capture
