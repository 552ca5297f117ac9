// Writes a recording's instants as PLY point clouds, and its layout as JSON and as tables of gateway files.
// The name of the output may select audio or video instead.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <utility>

#include "core/view/stage_placement.h"
#include "daemon/config/gateway_file.h"
#include "platform/files/write_file.h"
#include "platform/log/log.h"
#include "sdk/rgbd/payload_decoder.h"
#include "tools/recording/export_source.h"
#include "tools/recording/pending_file.h"
#include "tools/recording/recorded_layout.h"

namespace viewcast::recording {
namespace {

namespace fs = std::filesystem;

class PlyWriter {
 public:
  PlyWriter(fs::path directory, uint64_t start_time_ns)
      : directory_(std::move(directory)), start_time_ns_(start_time_ns) {}

  // A camera that is faster than the space has several frames in one tick, and each gets a file.
  void add_points(const RecordedFrame& frame, const viewcast_rgbd_point_cloud& cloud) {
    if (frame.instant_time_ns != instant_time_ns_ || vertices_.contains(frame.stream_name)) write_instant();
    instant_time_ns_ = frame.instant_time_ns;
    std::string& vertices = vertices_[std::string(frame.stream_name)];
    for (size_t index = 0; index < cloud.point_count; ++index) {
      vertices.append(reinterpret_cast<const char*>(cloud.positions + (3 * index)), kPositionSize);
      vertices.append(reinterpret_cast<const char*>(cloud.colors + (3 * index)), kColorSize);
    }
  }

  // Returns the number of PLY files.
  size_t finish_sequence() {
    write_instant();
    write_text_file(directory_ / "instants.csv", table_);
    return file_count_;
  }

 private:
  static constexpr size_t kPositionSize = 3 * sizeof(float);
  static constexpr size_t kColorSize = 3;

  void write_instant() {
    if (!instant_time_ns_) return;
    const std::string name = fmt::format("{:06}.ply", file_count_++);
    std::string vertices;
    for (const auto& [stream_name, stream_vertices] : vertices_) vertices += stream_vertices;
    const size_t point_count = vertices.size() / (kPositionSize + kColorSize);
    write_text_file(directory_ / name,
                    fmt::format("ply\nformat binary_little_endian 1.0\nelement vertex {}\n"
                                "property float x\nproperty float y\nproperty float z\n"
                                "property uchar red\nproperty uchar green\nproperty uchar blue\nend_header\n",
                                point_count) +
                        vertices,
                    SyncMode::kDeferred);
    table_ +=
        fmt::format("{},{:.6f},{}\n", name, static_cast<double>(*instant_time_ns_ - start_time_ns_) / 1e9, point_count);
    vertices_.clear();
  }

  fs::path directory_;
  uint64_t start_time_ns_;
  std::optional<uint64_t> instant_time_ns_;
  std::map<std::string, std::string, std::less<>> vertices_;  // Of that instant, by stream.
  size_t file_count_ = 0;
  std::string table_ = "file,time_s,point_count\n";
};

// The poses are relative to the stage if the site's payloads are, so that a replaying site can move its stage.
void write_layout(ExportSource& source, const fs::path& directory) {
  const ExportOptions& options = source.get_options();
  const std::set<SiteId> relative_sites = source.list_studio_relative_sites();
  for (const SiteLayout& site : parse_layout(source.get_layout_text(), options.file).sites) {
    const bool is_relative = relative_sites.contains(make_site_id(site.site_name));
    const std::string comment =
        fmt::format("# [site] {} stage = [{}]\n# and stage_yaw_deg = {:g}\n", is_relative ? "had" : "needs",
                    fmt::join(site.stage, ", "), site.stage_yaw_radians * 180 / std::numbers::pi);
    const std::string tables = is_relative ? format_camera_tables(make_stage_relative(site).cameras, PoseOrigin::kStage)
                                           : format_camera_tables(site.cameras);
    write_text_file(directory / (site.site_name + "-cameras.toml"), comment + tables);
  }
  write_text_file(directory / "layout.json", source.get_layout_text());
}

// Sets file_count to the number of PLY files.
bool write_point_clouds(ExportSource& source, const fs::path& directory, size_t& file_count) {
  PlyWriter writer(directory, source.get_summary().start_time_ns);
  rgbd::PayloadDecoder decoder;
  DecodeFailures failures;
  source.read_selection(0us, [&](const RecordedFrame& frame, Duration /*time*/, const SiteLayout& site) {
    if (frame.track) return;
    std::vector layers{frame.payload};
    for (const RecordedLayer& layer : frame.upper_layers) layers.push_back(layer.payload);
    viewcast_rgbd_point_cloud cloud{};
    try {
      decoder.set_stage(site.stage, site.stage_yaw_radians);
      cloud = decoder.decode_layers(layers);
    } catch (const InputError& error) {
      return failures.add_failure(frame.stream_name, error.what());
    }
    writer.add_points(frame, cloud);
  });
  file_count = writer.finish_sequence();
  const bool is_decoded = failures.check_streams();
  if (file_count == 0 && is_decoded) write_log_line("viewcast: the selected streams and times have no frame");
  return file_count > 0 && is_decoded;
}

bool write_directory(ExportSource& source) {
  const ExportOptions& options = source.get_options();
  if (options.is_layout_only && source.get_layout_text().empty())
    throw InputError(fmt::format("{}: has no layout", options.file.string()));
  PendingDirectory output(options.output_path);
  const fs::path& directory = output.get_temporary_path();
  if (!source.get_layout_text().empty()) write_layout(source, directory);
  const bool has_audio = !options.is_layout_only && source.has_audio();
  const bool has_clouds = !options.is_layout_only && (!has_audio || !source.get_summary().streams.empty());
  const bool is_audio_valid = !has_audio || write_audio(source, directory / "audio.wav", directory);
  size_t file_count = 0;
  const bool are_clouds_valid = !has_clouds || write_point_clouds(source, directory, file_count);
  output.commit_files();
  if (has_clouds) write_log_line("wrote {} PLY files to {}", file_count, options.output_path.string());
  return is_audio_valid && are_clouds_valid;
}

bool write_audio_mix(ExportSource& source, const fs::path& path) {
  PendingFile output(path);
  const bool is_valid = write_audio(source, output.get_temporary_path(), {});
  if (!exists(output.get_temporary_path())) return false;
  output.commit_file();
  write_log_line("wrote the sum of the audio tracks to {}", path.string());
  return is_valid;
}

}  // namespace

bool export_recording(const ExportOptions& options) {
  const fs::path& output = options.output_path;
  const bool is_video = matches_pattern("*.mp4", output);
  const bool is_audio = matches_pattern("*.wav", output);
  for (const char* pattern : {"*.mov", "*.mkv", "*.webm", "*.avi", "*.mp3", "*.m4a", "*.flac", "*.ogg"}) {
    if (matches_pattern(pattern, output) && !is_directory(output))
      throw InputError(fmt::format("{}: expected NAME.mp4, NAME.wav or a directory", output.string()));
  }
  if (!is_video && (options.view || !options.stage_name.empty() || options.speed != 1))
    throw InputError(
        fmt::format("--speed, --view and --stage need an output that ends with .mp4, not {}", output.string()));
  if (is_video || is_audio) {
    if (options.is_layout_only)
      throw InputError(fmt::format("--layout-only needs a directory, not {}", output.string()));
    check_new_file(output);
  }
  ExportSource source(options, /*uses_index=*/!options.is_layout_only);
  if (is_audio && !source.has_audio())
    throw InputError(fmt::format("{}: has no audio track{}", options.file.string(),
                                 options.muted_tracks.empty() ? "" : " that --mute leaves"));
  if (!options.is_layout_only) {
    if (source.has_audio()) check_audio_length(source);
    source.log_missing_material(/*includes_streams=*/!is_audio);
  }
  bool is_written = false;
  if (is_video) {
    is_written = write_video(source, output);
  } else {
    is_written = is_audio ? write_audio_mix(source, output) : write_directory(source);
  }
  return source.check_chunks() && is_written;
}

}  // namespace viewcast::recording
