// The main loops of `viewcast record`, `viewcast replay` and `viewcast export`. They log to standard error.
#pragma once

#include <filesystem>
#include <functional>
#include <limits>
#include <optional>

#include "core/base/bytes.h"
#include "tools/recording/pending_cues.h"
#include "tools/recording/source_report.h"
#include "viewcast/viewcast.hpp"

namespace viewcast::recording {

struct RecordOptions {
  ConnectionOptions connection;
  std::filesystem::path file;                   // Must not exist.
  std::vector<std::string> ranking;             // Either part of a name may be *.
  std::optional<viewcast_viewpoint> viewpoint;  // Replaces `ranking`.
  std::vector<std::string> tracks;              // Patterns of audio and data tracks.
  std::vector<std::string> site_names;          // That a wildcard must cover. Empty selects all that the gateway knows.
  // Only deadline_us and accepts_partial_frames apply.
  viewcast_viewer_options viewer{.accepts_partial_frames = true};
  Tolerances tolerances;
  std::vector<std::string> excluded_tracks;  // Patterns.
  // Patterns within `tracks`, of the tracks whose messages from before the start may be presented after it.
  std::vector<std::string> presented_tracks;
  PendingCues pending_cues;  // Of tracks that `tracks` matches.
};

// Records until should_stop(recorded frame count), which is called about every 10 ms. Returns whether the recording is
// complete; the file is finished in both cases.
bool record_view(const RecordOptions& given_options, const std::function<bool(uint64_t)>& should_stop);

// A camera, or the publisher of a track.
struct ReplayCamera {
  std::string stream_name;      // In the recording.
  std::string credential_path;  // Determines the stream that is published.
};

struct ReplayOptions {
  std::filesystem::path file;
  std::vector<std::string> gateway_addresses;  // "SITE=HOST:PORT", or "HOST:PORT" for any other site.
  // Unless it is empty, every stream and track of a site with a gateway is published under its own name.
  std::filesystem::path credential_directory;
  std::vector<ReplayCamera> cameras;
  std::vector<ReplayCamera> tracks;
  std::vector<double> layer_utilities;  // For streams of this many layers. Those of other streams add equal shares.
  bool is_looping = false;
  // Selects recorded commands that must not act again. `track_name` is that of the publishing credential, without its
  // site. May be empty.
  std::function<bool(std::string_view track_name, ByteSpan payload)> is_message_omitted;
};

// Starts once every camera is connected, and publishes each recorded instant on one tick of the capture grid.
// Returns false if a part of the file was damaged or cut off, or no gateway acknowledged it. All else is published.
bool replay_recording(const ReplayOptions& given_options);

struct ExportOptions {
  std::filesystem::path file;
  // A new file that ends with .wav or .mp4, or else a directory that is absent or empty.
  std::filesystem::path output_path;
  std::vector<std::string> streams;  // Empty selects all.
  double start_seconds = 0;
  double duration_seconds = std::numeric_limits<double>::infinity();
  bool is_layout_only = false;
  // For an MP4 file: x, y and z of the eye and of the point that it looks at, or else a site. By default, all stages.
  std::optional<std::array<double, 6>> view;
  std::string stage_name;
  std::array<int, 2> picture_size{1280, 720};
  double speed = 1;                       // Of an MP4 file. It also changes the sound's pitch.
  std::vector<std::string> muted_tracks;  // Left out of the sound.
};

// Returns false if no frame is selected, or some could not be read or decoded; all others are written. Logs the
// gaps of a merged take within the selection. An exception leaves no file.
bool export_recording(const ExportOptions& options);

// Prints one line for each stream and track. Returns false if the file is corrupt or truncated.
bool list_recording(const std::filesystem::path& file);

}  // namespace viewcast::recording
