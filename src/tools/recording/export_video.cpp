// Renders one picture for each tick of the selection, from each stream's newest frame, on all cores.
#include <algorithm>
#include <deque>
#include <future>
#include <mutex>
#include <ranges>

#include "sdk/rgbd/payload_decoder.h"
#include "tools/recording/export_source.h"
#include "tools/recording/pending_file.h"
#include "tools/recording/point_renderer.h"
#include "tools/recording/video_encoder.h"

namespace viewcast::recording {
namespace {

// A frame stays in the picture for this long unless another replaces it, as on the take page.
constexpr Duration kMaxFrameAge = 1s;
// For a recording without ticks.
constexpr Duration kDefaultPeriod = 33'333us;
constexpr Duration kMinPeriod = 8ms;
// A longer time without any frame is taken for a wrong timestamp.
constexpr Duration kMaxPause = 6h;
constexpr unsigned kMaxThreadCount = 16;
constexpr double kCloseUpDistance = 4;
constexpr double kMinCameraCosine = 0.49;
constexpr double kMinDirectionLength = 0.1;

struct StoredFrame {
  std::string stream_name;
  Duration time{};
  std::vector<ByteVector> layers;
  std::array<float, 3> stage{};
  float stage_yaw_radians = 0;
};

using FrameSet = std::map<std::string, std::shared_ptr<const StoredFrame>, std::less<>>;

// The eye, and the point that it looks at.
using View = std::array<Eigen::Vector3d, 2>;

// Outward from the origin, or from the nearest side that a camera films, as in the pages' navigation.ts.
Eigen::Vector3d choose_close_up_direction(const SiteLayout& site) {
  const auto get_direction = [&site](const std::array<float, 3>& position) {
    return Eigen::Vector3d(site.stage[0] - position[0], 0, site.stage[2] - position[2]);
  };
  const Eigen::Vector3d outward =
      get_direction({}).norm() < kMinDirectionLength ? Eigen::Vector3d(0, 0, -1) : get_direction({}).normalized();
  std::optional<Eigen::Vector3d> nearest;
  for (const CameraLayout& camera : site.cameras) {
    const Eigen::Vector3d direction = get_direction(camera.position);
    if (direction.norm() >= kMinDirectionLength &&
        (!nearest || direction.normalized().dot(outward) > nearest->dot(outward)))
      nearest = direction.normalized();
  }
  return nearest && nearest->dot(outward) < kMinCameraCosine ? *nearest : outward;
}

// For one stage, that is the viewer page's close-up. `sites` has at least the source's first sites.
View choose_view(const ExportSource& source, const SiteLayouts& sites) {
  const ExportOptions& options = source.get_options();
  if (const auto& view = options.view) return {Eigen::Vector3d(view->data()), Eigen::Vector3d(view->data() + 3)};
  Eigen::AlignedBox3d stages;
  std::vector<std::string> site_names;
  for (const auto& [id, site] : source.get_first_sites()) {
    site_names.push_back(site.site_name);
    const bool has_stream =
        std::ranges::any_of(std::views::keys(source.get_summary().streams), [site_id = id](const std::string& name) {
          return parse_stream_name(name).value_or(StreamId{}).site == site_id;
        });
    if (options.stage_name.empty() ? has_stream : id == make_site_id(options.stage_name))
      stages.extend(Eigen::Vector3f(sites.at(id).stage.data()).cast<double>());
  }
  if (stages.isEmpty() && !options.stage_name.empty())
    throw InputError(fmt::format("--stage is {:?}, but the recording's sites are: {}", options.stage_name,
                                 fmt::join(site_names, ", ")));
  if (stages.isEmpty()) stages.extend(Eigen::Vector3d::Zero());
  const Eigen::Vector3d center = stages.center();
  const Eigen::Vector3d direction = options.stage_name.empty()
                                        ? Eigen::Vector3d(0, 0, -1)
                                        : choose_close_up_direction(sites.at(make_site_id(options.stage_name)));
  const double distance = kCloseUpDistance + (0.75 * stages.diagonal().norm());
  return {center - direction * distance + Eigen::Vector3d(0, 1.3 + (0.2 * distance), 0),
          center + Eigen::Vector3d(0, 1.15, 0)};
}

std::shared_ptr<const PointRenderer> create_renderer(const ExportSource& source, const View& view) {
  const auto& [eye, target] = view;
  if (!eye.allFinite() || !target.allFinite() || eye == target)
    throw InputError("--view must be two different points, with finite coordinates");
  const auto [width, height] = source.get_options().picture_size;
  if (width % 2 != 0 || height % 2 != 0)
    throw InputError(fmt::format("--size is {}x{}, expected even numbers", width, height));
  return std::make_shared<const PointRenderer>(std::array{eye.x(), eye.y(), eye.z()},
                                               std::array{target.x(), target.y(), target.z()}, width, height);
}

class PictureSequence {
 public:
  PictureSequence(const ExportSource& source, Duration period, VideoEncoder& encoder)
      : source_(source), period_(period), encoder_(encoder) {
    update_view(source.get_first_sites());
  }

  void add_frame(const RecordedFrame& frame, Duration time, const SiteLayout& site) {
    // The pictures before the first frame have its view, which may differ from that of the first layout.
    if (!instant_time_) update_view(source_.get_instant_sites());
    start_pictures_before(time);
    if (std::exchange(instant_time_, time) != time) update_view(source_.get_instant_sites());
    StoredFrame stored{std::string(frame.stream_name), time, {}, site.stage, site.stage_yaw_radians};
    stored.layers.emplace_back(frame.payload.begin(), frame.payload.end());
    for (const RecordedLayer& layer : frame.upper_layers)
      stored.layers.emplace_back(layer.payload.begin(), layer.payload.end());
    frames_[std::string(frame.stream_name)] = std::make_shared<const StoredFrame>(std::move(stored));
    has_selected_frame_ |= time >= 0us;
  }

  // Returns whether the selection has a frame, and all are payloads.
  bool finish_sequence() {
    // The selection may end within a gap.
    if (has_selected_frame_)
      start_pictures_before(Duration(std::llround(1e6 * source_.get_selected_seconds())) - period_ / 2);
    if (picture_count_ == 0 || to_seconds(get_picture_time() + period_ / 2) < source_.get_options().duration_seconds)
      start_picture();
    while (!pictures_.empty()) write_picture();
    if (!has_selected_frame_) write_log_line("viewcast: the selected streams and times have no frame");
    return failures_.check_streams() && has_selected_frame_;
  }

  [[nodiscard]] bool has_selected_frame() const { return has_selected_frame_; }
  [[nodiscard]] int64_t get_picture_count() const { return picture_count_; }

 private:
  [[nodiscard]] Duration get_picture_time() const { return picture_count_ * period_; }

  // The view follows a stage that moves, as on the take page.
  void update_view(const SiteLayouts& sites) {
    const View view = choose_view(source_, sites);
    if (renderer_ && view == view_) return;
    view_ = view;
    renderer_ = create_renderer(source_, view);
  }

  // Starts the pictures that precede the one which is nearest to `time`.
  void start_pictures_before(Duration time) {
    if (time - get_picture_time() > kMaxPause) throw InputError("the recording has no frame for over 6 hours");
    while (time > get_picture_time() + period_ / 2) start_picture();
  }

  void start_picture() {
    std::erase_if(frames_, [this](const auto& entry) {
      return get_picture_time() - entry.second->time > std::max(kMaxFrameAge, period_);
    });
    ++picture_count_;
    pictures_.push_back(std::async(std::launch::async, [this, frames = frames_, renderer = renderer_] {
      return render_frames(frames, *renderer);
    }));
    if (pictures_.size() > std::min(std::thread::hardware_concurrency(), kMaxThreadCount)) write_picture();
  }

  void write_picture() {
    encoder_.write_picture(pictures_.front().get());
    pictures_.pop_front();
  }

  std::string render_frames(const FrameSet& frames, const PointRenderer& renderer) {
    rgbd::PayloadDecoder decoder;
    std::vector<CameraCloud> clouds;
    for (const auto& frame : std::views::values(frames)) {
      try {
        decoder.set_stage(frame->stage, frame->stage_yaw_radians);
        const viewcast_rgbd_decoded_image image =
            decoder.decode_image(std::vector<ByteSpan>(frame->layers.begin(), frame->layers.end()));
        clouds.push_back(make_camera_cloud(image, decoder.get_calibration()));
      } catch (const InputError& error) {
        const std::scoped_lock lock(failures_mutex_);
        failures_.add_failure(frame->stream_name, error.what());
      }
    }
    return renderer.render_picture(clouds);
  }

  const ExportSource& source_;
  View view_;
  std::shared_ptr<const PointRenderer> renderer_;
  std::optional<Duration> instant_time_;  // Of the last frame.
  Duration period_;
  VideoEncoder& encoder_;
  FrameSet frames_;
  int64_t picture_count_ = 0;
  bool has_selected_frame_ = false;
  std::mutex failures_mutex_;
  DecodeFailures failures_;
  std::deque<std::future<std::string>> pictures_;  // Last, since its destructor waits for the tasks.
};

}  // namespace

bool write_video(ExportSource& source, const std::filesystem::path& path) {
  // Refuses a bad --view, --stage or --size before the audio is decoded.
  create_renderer(source, choose_view(source, source.get_first_sites()));
  const RecordingSummary& summary = source.get_summary();
  if (summary.streams.empty()) throw InputError(fmt::format("{}: has no stream", source.get_options().file.string()));
  const PendingFile audio(path);  // It is never committed.
  const std::filesystem::path audio_path = source.has_audio() ? audio.get_temporary_path() : "";
  bool is_valid = true;
  if (source.has_audio()) {
    is_valid = write_audio(source, audio_path, {});
    if (!exists(audio_path)) return false;
  }
  const auto [width, height] = source.get_options().picture_size;
  const Duration period = summary.tick_period > 0us ? std::max(summary.tick_period, kMinPeriod) : kDefaultPeriod;
  PendingFile video(path);
  VideoEncoder encoder({width, height, period, source.get_options().speed}, audio_path, video.get_temporary_path());
  PictureSequence sequence(source, period, encoder);
  source.read_selection(std::max(kMaxFrameAge, period),
                        [&](const RecordedFrame& item, Duration time, const SiteLayout& site) {
                          if (!item.track) sequence.add_frame(item, time, site);
                        });
  is_valid &= sequence.finish_sequence();
  encoder.finish_file();
  if (!sequence.has_selected_frame()) return false;
  video.commit_file();
  write_log_line("wrote {} pictures {} sound to {}", sequence.get_picture_count(),
                 audio_path.empty() ? "without" : "with", path.string());
  return is_valid;
}

}  // namespace viewcast::recording
