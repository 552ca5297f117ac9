#include "tools/recording/export_source.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "platform/files/json_field.h"
#include "sdk/rgbd/embedded_payload.h"
#include "tools/recording/presentation_time.h"
#include "tools/recording/recorded_layout.h"

namespace viewcast::recording {
namespace {

// Keeps every sum of times within 63 bits of nanoseconds.
constexpr double kMaxSeconds = 1e9;

SiteId get_site_id(std::string_view stream_name) {
  return parse_stream_name(stream_name).value_or(StreamId{}).site;
}

uint64_t to_ns(double seconds) {
  return static_cast<uint64_t>(std::min(seconds, kMaxSeconds) * 1e9);
}

uint64_t read_time_ns(const JsonField& microseconds) {
  return 1000 * static_cast<uint64_t>(microseconds.get_number({.maximum = 9e15}));
}

std::string read_printable_text(const JsonField& field) {
  std::string text = field.get_string();
  std::ranges::replace_if(text, [](unsigned char character) { return character < ' '; }, '?');
  return text;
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
          uses_index, [this](std::string_view text) { take_text_ = text; })),
      source_(options.file, summary_) {
  for (const std::string& stream : options.streams) check_stream(options.file, summary_, stream);
  for (const std::string& name : options.muted_tracks) {
    if (std::ranges::none_of(std::views::keys(summary_.tracks), std::bind_front(matches_pattern, name))) {
      throw InputError(fmt::format("--mute is {:?}, but the recording's tracks are: {}", name,
                                   fmt::join(std::views::keys(summary_.tracks), ", ")));
    }
  }
}

uint64_t ExportSource::get_start_time_ns() const {
  return summary_.start_time_ns + to_ns(options_.start_seconds);
}

double ExportSource::get_selected_seconds() const {
  return std::min({options_.duration_seconds, summary_.duration_seconds - options_.start_seconds, kMaxSeconds});
}

bool ExportSource::is_stream_selected(std::string_view stream_name) const {
  return options_.streams.empty() ||
         std::ranges::count(options_.streams, parse_stream_name(stream_name), parse_stream_name) > 0;
}

bool ExportSource::is_muted(std::string_view track_name) const {
  return std::ranges::any_of(options_.muted_tracks, [&](const std::string& pattern) {
    return matches_pattern(pattern, std::string(track_name));
  });
}

void ExportSource::read_selection(Duration lead, const ItemHandler& handle_item) {
  const uint64_t start_time_ns = get_start_time_ns();
  const uint64_t first_time_ns = start_time_ns - std::min<uint64_t>(start_time_ns, lead / 1ns);
  const uint64_t end_time_ns = start_time_ns + to_ns(options_.duration_seconds);
  source_.read_recording([&](RecordingReader& reader) {
    reader.skip_chunks_outside({first_time_ns, end_time_ns});
    SiteLayouts sites = first_sites_;
    reader.set_layout_handler([&](std::string_view text) {
      for (const SiteLayout& site : parse_layout(text, options_.file).sites) sites[make_site_id(site.site_name)] = site;
    });
    // A layout can lie between the frames of one instant. It applies from the next, so that an instant has one stage.
    std::optional<uint64_t> instant_time_ns;
    while (const auto item = reader.read_frame()) {
      if (item->instant_time_ns < first_time_ns || item->instant_time_ns >= end_time_ns) continue;
      if (!item->track) {
        if (!is_stream_selected(item->stream_name)) continue;
        if (std::exchange(instant_time_ns, item->instant_time_ns) != item->instant_time_ns) instant_sites_ = sites;
      }
      const Duration time(static_cast<int64_t>(item->instant_time_ns - start_time_ns) / 1000);
      handle_item(*item, time, instant_sites_[get_site_id(item->stream_name)]);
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
  return std::ranges::any_of(summary_.tracks, [this](const auto& entry) {
    return is_audio_track(entry.second.declaration) && !is_muted(entry.first);
  });
}

std::map<std::string, uint64_t> ExportSource::read_music_leads_ns() {
  std::set<std::string> unread_names;
  for (const auto& [name, track] : summary_.tracks) {
    if (track.declaration.format == audio::kMusicFormat && !is_muted(name)) unread_names.insert(name);
  }
  std::map<std::string, uint64_t> leads_ns;
  if (unread_names.empty()) return leads_ns;
  source_.read_recording([&](RecordingReader& reader) {
    reader.skip_chunks_outside({});
    for (std::optional<RecordedFrame> item; !unread_names.empty() && (item = reader.read_frame());) {
      const std::string name(item->stream_name);
      if (unread_names.erase(name) > 0)
        leads_ns[name] = read_presentation_time(audio::kMusicFormat, item->payload, 0us) / 1ns;
    }
  });
  return leads_ns;
}

void ExportSource::log_missing_material(bool includes_streams) {
  const double end_seconds =
      options_.start_seconds + (std::isinf(options_.duration_seconds) ? 0 : options_.duration_seconds);
  // The last frame lasts for a period, and the message has one decimal.
  if (end_seconds > summary_.duration_seconds + to_seconds(summary_.tick_period) + 0.05) {
    write_log_line("warning: {} ends at {:.1f} s, but the selection reaches {:.1f} s", options_.file.string(),
                   summary_.duration_seconds, end_seconds);
  }
  if (take_text_.empty()) return;
  // A gap names a stream, a track, or else a whole site or file. A track that is wholly lost has no known format.
  const auto is_exported = [&](const std::string& name) {
    if (parse_stream_name(name)) return includes_streams && is_stream_selected(name);
    const auto track = summary_.tracks.find(name);
    return track == summary_.tracks.end() || (is_audio_track(track->second.declaration) && !is_muted(name));
  };
  const nlohmann::json root = parse_json(take_text_, options_.file);
  JsonField::Document document{.file_name = options_.file};
  const JsonField take(root, "take", document);
  const std::map<std::string, uint64_t> music_leads_ns = read_music_leads_ns();
  for (const JsonField& gap : take.get_member("gaps").get_elements(0, SIZE_MAX)) {
    const std::string name = gap.get_member("source").get_string();
    const auto is_selected = [&](uint64_t lead_ns) {
      return read_time_ns(gap.get_member("start_us")) + lead_ns <
                 get_start_time_ns() + to_ns(options_.duration_seconds) &&
             (options_.start_seconds == 0 || read_time_ns(gap.get_member("end_us")) + lead_ns >= get_start_time_ns());
    };
    // A gap has capture times, and the music of a track or site is missing one lead later.
    const bool lacks_music = std::ranges::any_of(music_leads_ns, [&](const auto& entry) {
      return (entry.first == name || entry.first.starts_with(name + "/")) && is_selected(entry.second);
    });
    if (!lacks_music && (music_leads_ns.contains(name) || !is_selected(0) || !is_exported(name))) continue;
    write_log_line("warning: the export covers a gap of the take: {}", read_printable_text(gap.get_member("text")));
  }
  const std::optional<JsonField> notes = take.find_member("notes");
  if (!notes) return;
  // Past the limit of listed gaps, a take stores only the note "SOURCE has COUNT more gaps".
  for (const JsonField& note : notes->get_elements(0, SIZE_MAX)) {
    const std::string text = read_printable_text(note);
    if (text.ends_with(" more gaps") && is_exported(text.substr(0, text.find(' '))))
      write_log_line("warning: the export may cover gaps whose times the take does not list: {}", text);
  }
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
