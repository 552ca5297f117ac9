// Writes a recording's instants as PLY point clouds, and its layout as JSON and as tables of gateway files.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <utility>

#include "daemon/config/gateway_file.h"
#include "platform/files/sync_file.h"
#include "platform/files/write_file.h"
#include "platform/log/log.h"
#include "sdk/rgbd/payload_decoder.h"
#include "tools/recording/recorded_layout.h"
#include "tools/recording/recording_commands.h"
#include "tools/recording/recording_file.h"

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
    sync_file_system(directory_);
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

void create_empty_directory(const fs::path& directory) {
  try {
    create_synced_directories(directory);
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("{}: {}", directory.string(), error.code().message()));
  }
  if (!fs::is_empty(directory)) throw InputError(fmt::format("{}: the directory is not empty", directory.string()));
}

void write_layout(const ExportOptions& options, const std::string& text) {
  for (const SiteLayout& site : parse_layout(text, options.file).sites) {
    const std::string comment =
        fmt::format("# [site] needs stage = [{}]\n# and stage_yaw_deg = {:g}\n", fmt::join(site.stage, ", "),
                    site.stage_yaw_radians * 180 / std::numbers::pi);
    write_text_file(options.output_directory / (site.site_name + "-cameras.toml"),
                    comment + format_camera_tables(site.cameras));
  }
  write_text_file(options.output_directory / "layout.json", text);
}

bool is_selected(const RecordedFrame& frame, const ExportOptions& options, uint64_t start_time_ns) {
  const double time_seconds =
      (static_cast<double>(frame.instant_time_ns - start_time_ns) / 1e9) - options.start_seconds;
  return !frame.track && time_seconds >= 0 && time_seconds < options.duration_seconds &&
         (options.streams.empty() ||
          std::ranges::count(options.streams, parse_stream_name(frame.stream_name), parse_stream_name) > 0);
}

// `sites` has the layouts that apply before the recording states any.
bool write_point_clouds(RecordingReader& reader, const ExportOptions& options, uint64_t start_time_ns,
                        std::map<SiteId, SiteLayout> sites) {
  const auto to_log_time_ns = [start_time_ns](double seconds) {
    constexpr double kMaxSeconds = 4e9;
    return start_time_ns + static_cast<uint64_t>(std::min(seconds, kMaxSeconds) * 1e9);
  };
  reader.skip_chunks_outside(
      {to_log_time_ns(options.start_seconds), to_log_time_ns(options.start_seconds + options.duration_seconds)});
  reader.set_layout_handler([&](std::string_view text) {
    for (const SiteLayout& site : parse_layout(text, options.file).sites) sites[make_site_id(site.site_name)] = site;
  });
  PlyWriter writer(options.output_directory, start_time_ns);
  rgbd::PayloadDecoder decoder;
  std::map<std::string, std::pair<size_t, std::string>> failures;  // Each stream's count, and its last error.
  // A layout can lie between the frames of one instant. It applies from the next, so that a PLY file has one stage.
  std::map<SiteId, SiteLayout> instant_sites;
  std::optional<uint64_t> instant_time_ns;
  while (const auto frame = reader.read_frame()) {
    if (!is_selected(*frame, options, start_time_ns)) continue;
    if (std::exchange(instant_time_ns, frame->instant_time_ns) != frame->instant_time_ns) instant_sites = sites;
    std::vector layers{frame->payload};
    for (const RecordedLayer& layer : frame->upper_layers) layers.push_back(layer.payload);
    viewcast_rgbd_point_cloud cloud{};
    try {
      const SiteLayout& site = instant_sites[parse_stream_name(frame->stream_name).value_or(StreamId{}).site];
      decoder.set_stage(site.stage, site.stage_yaw_radians);
      cloud = decoder.decode_layers(layers);
    } catch (const InputError& error) {
      auto& failure = failures[std::string(frame->stream_name)];
      failure = {failure.first + 1, error.what()};
      continue;
    }
    writer.add_points(*frame, cloud);
  }
  const size_t file_count = writer.finish_sequence();
  write_log_line("wrote {} PLY files to {}", file_count, options.output_directory.string());
  for (const auto& [stream, failure] : failures) {
    write_log_line("viewcast: {} frames of {} are not depth-plus-colour payloads: {}", failure.first, stream,
                   failure.second);
  }
  if (file_count == 0 && failures.empty()) write_log_line("viewcast: the selected streams and times have no frame");
  return file_count > 0 && failures.empty();
}

}  // namespace

bool export_recording(const ExportOptions& options) {
  std::string layout;
  std::map<SiteId, SiteLayout> first_sites;
  const RecordingSummary summary = summarize_file(
      options.file,
      [&](std::string_view text) {
        layout = merge_layouts(layout, text, options.file);
        for (const SiteLayout& site : parse_layout(text, options.file).sites)
          first_sites.try_emplace(make_site_id(site.site_name), site);
      },
      /*uses_index=*/options.start_seconds > 0 || std::isfinite(options.duration_seconds));
  for (const std::string& stream : options.streams) check_stream(options.file, summary, stream);
  if (options.is_layout_only && layout.empty())
    throw InputError(fmt::format("{}: has no layout", options.file.string()));
  create_empty_directory(options.output_directory);
  if (!layout.empty()) write_layout(options, layout);
  RecordingSource source(options.file, summary);
  bool is_decoded = true;
  if (!options.is_layout_only) {
    source.read_recording([&](RecordingReader& reader) {
      is_decoded = write_point_clouds(reader, options, summary.start_time_ns, first_sites);
    });
  }
  return check_integrity(options.file, summary) && !source.has_new_damage() && is_decoded;
}

}  // namespace viewcast::recording
