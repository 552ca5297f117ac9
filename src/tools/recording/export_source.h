// The part of a recording that `export` selects, and the writers of its three kinds of output.
#pragma once

#include <set>

#include "core/wire/client_messages.h"
#include "tools/recording/recording_commands.h"
#include "tools/recording/recording_file.h"

namespace viewcast::recording {

using SiteLayouts = std::map<SiteId, SiteLayout>;

class ExportSource {
 public:
  // `time` counts from the start of the selection. `site` is that of a frame's stream, at the start of its instant.
  using ItemHandler = std::function<void(const RecordedFrame& item, Duration time, const SiteLayout& site)>;

  // With uses_index, it reads only the chunks that describe a finished file. Throws InputError.
  ExportSource(const ExportOptions& options, bool uses_index);

  // Passes on every message, and the selected streams' frames, from `lead` before the selection until its end.
  void read_selection(Duration lead, const ItemHandler& handle_item);
  // The sites whose first frame is a payload with a pose relative to the studio.
  std::set<SiteId> list_studio_relative_sites();
  // Logs an error and returns false if a part that was read is damaged or cut off.
  [[nodiscard]] bool check_chunks() const;

  // Logs what the selection lacks: the gaps that a merged take lists, and the time past the recording's end.
  void log_missing_material(bool includes_streams);

  // Whether the recording has an audio track that is not muted.
  [[nodiscard]] bool has_audio() const;
  [[nodiscard]] bool is_muted(std::string_view track_name) const;
  // From the start of the selection to its end, or to the recording's last frame or message. May be negative.
  [[nodiscard]] double get_selected_seconds() const;
  [[nodiscard]] const ExportOptions& get_options() const { return options_; }
  [[nodiscard]] const RecordingSummary& get_summary() const { return summary_; }
  // The last state of every site that the recording names, or an empty text.
  [[nodiscard]] const std::string& get_layout_text() const { return layout_text_; }
  [[nodiscard]] const SiteLayouts& get_first_sites() const { return first_sites_; }
  // Within an ItemHandler, all sites at the start of the last frame's instant.
  [[nodiscard]] const SiteLayouts& get_instant_sites() const { return instant_sites_; }

 private:
  [[nodiscard]] bool is_stream_selected(std::string_view stream_name) const;
  [[nodiscard]] uint64_t get_start_time_ns() const;
  // By name, for each music track that is not muted: the lead of its first message.
  std::map<std::string, uint64_t> read_music_leads_ns();

  const ExportOptions& options_;
  std::string take_text_;  // The report of a merged take.
  SiteLayouts instant_sites_;
  std::string layout_text_;
  SiteLayouts first_sites_;
  RecordingSummary summary_;
  RecordingSource source_;
};

// The frames that are not depth-plus-colour payloads.
class DecodeFailures {
 public:
  void add_failure(std::string_view stream_name, const std::string& error);
  // Logs an error for each stream, and returns whether there is none.
  [[nodiscard]] bool check_streams() const;

 private:
  std::map<std::string, std::pair<size_t, std::string>> failures_;  // Each stream's count, and its last error.
};

bool is_audio_track(const TrackDeclaration& track);
// Throws InputError if the selection is too long for a WAV file.
void check_audio_length(const ExportSource& source);
// Writes the sum of the audio tracks to mix_path and, unless track_directory is empty, each track to SITE+NAME.wav in
// it. All have the length of the selection. Returns false if a message is not valid audio, or if the selection is
// empty, which leaves no mix_path.
bool write_audio(ExportSource& source, const std::filesystem::path& mix_path,
                 const std::filesystem::path& track_directory);
// Renders the selection, and has ffmpeg encode it with the audio. Returns false as export_recording does.
bool write_video(ExportSource& source, const std::filesystem::path& path);

}  // namespace viewcast::recording
