#include "tools/recording/export_source.h"

#include <algorithm>
#include <ranges>

#include "sdk/rgbd/embedded_payload.h"
#include "tools/recording/recorded_layout.h"

namespace viewcast::recording {
namespace {

// Keeps every sum of times within 63 bits of nanoseconds.
constexpr double kMaxSeconds = 1e9;

SiteId get_site_id(std::string_view stream_name) {
  return parse_stream_name(stream_name).value_or(StreamId{}).site;
}

}  // namespace

ExportSource::ExportSource(const ExportOptions& options, bool uses_index)
    : options_(options),
      summary_(summarize_file(
          options.file,
          [this](std::string_view text) {
            layout_text_ = merge_layouts(layout_text_, text, options_.file);
            for (const SiteLayout& site : parse_layout(text, options_.file).sites)
              first_sites_.try_emplace(make_site_id(site.site_name), site);
          },
          uses_index)),
      source_(options.file, summary_) {
  for (const std::string& stream : options.streams) check_stream(options.file, summary_, stream);
}

void ExportSource::read_selection(Duration lead, const ItemHandler& handle_item) {
  const auto to_ns = [](double seconds) { return static_cast<uint64_t>(std::min(seconds, kMaxSeconds) * 1e9); };
  const uint64_t start_time_ns = summary_.start_time_ns + to_ns(options_.start_seconds);
  const uint64_t first_time_ns = start_time_ns - std::min<uint64_t>(start_time_ns, lead / 1ns);
  const uint64_t end_time_ns = start_time_ns + to_ns(options_.duration_seconds);
  source_.read_recording([&](RecordingReader& reader) {
    reader.skip_chunks_outside({first_time_ns, end_time_ns});
    SiteLayouts sites = first_sites_;
    reader.set_layout_handler([&](std::string_view text) {
      for (const SiteLayout& site : parse_layout(text, options_.file).sites) sites[make_site_id(site.site_name)] = site;
    });
    // A layout can lie between the frames of one instant. It applies from the next, so that an instant has one stage.
    SiteLayouts instant_sites;
    std::optional<uint64_t> instant_time_ns;
    while (const auto item = reader.read_frame()) {
      if (item->instant_time_ns < first_time_ns || item->instant_time_ns >= end_time_ns) continue;
      if (!item->track) {
        if (!options_.streams.empty() &&
            std::ranges::count(options_.streams, parse_stream_name(item->stream_name), parse_stream_name) == 0)
          continue;
        if (std::exchange(instant_time_ns, item->instant_time_ns) != item->instant_time_ns) instant_sites = sites;
      }
      const Duration time(static_cast<int64_t>(item->instant_time_ns - start_time_ns) / 1000);
      handle_item(*item, time, instant_sites[get_site_id(item->stream_name)]);
    }
  });
}

std::set<SiteId> ExportSource::list_studio_relative_sites() {
  std::set<SiteId> unread_sites;
  for (const auto& [name, stream] : summary_.streams) unread_sites.insert(get_site_id(name));
  std::set<SiteId> sites;
  source_.read_recording([&](RecordingReader& reader) {
    reader.skip_chunks_outside({});
    rgbd::EmbeddedDecoder decoder;
    rgbd::DecodedPayload payload;
    for (std::optional<RecordedFrame> frame; !unread_sites.empty() && (frame = reader.read_frame());) {
      const SiteId site = get_site_id(frame->stream_name);
      if (frame->track || unread_sites.erase(site) == 0 || !rgbd::is_embedded_payload(frame->payload)) continue;
      if (decoder.decode_layers(std::array{frame->payload}, 0, payload) == nullptr &&
          payload.description.pose_space == rgbd::PoseSpace::kStudio)
        sites.insert(site);
    }
  });
  return sites;
}

bool ExportSource::has_audio() const {
  return std::ranges::any_of(std::views::values(summary_.tracks), is_audio_track, &TrackSummary::declaration);
}

bool ExportSource::check_chunks() const {
  return check_integrity(options_.file, summary_) && !source_.has_new_damage();
}

void DecodeFailures::add_failure(std::string_view stream_name, const std::string& error) {
  auto& failure = failures_[std::string(stream_name)];
  failure = {failure.first + 1, error};
}

bool DecodeFailures::check_streams() const {
  for (const auto& [stream, failure] : failures_) {
    write_log_line("viewcast: {} frames of {} are not depth-plus-colour payloads: {}", failure.first, stream,
                   failure.second);
  }
  return failures_.empty();
}

}  // namespace viewcast::recording
