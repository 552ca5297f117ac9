// What a recording has and lacks of one stream or track, and the verdict that follows from it.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "core/base/units.h"

namespace viewcast::recording {

// A subscription may take this long to start, including the handshake and the wait for a key frame. A stream's first
// frame may take one frame period longer.
inline constexpr Duration kJoinTimeout = 3s;

enum class GapKind : uint8_t {
  kLost,        // The publisher sent these sequence numbers, and they did not arrive.
  kPartial,     // These frames lack layers that the publisher sent.
  kUnverified,  // No two sequence numbers of one epoch enclose this interval, so a loss cannot be excluded.
  kWithheld,    // The source was off the air. This is no loss.
};

struct Gap {
  GapKind kind = GapKind::kLost;
  TimePoint start_time;
  TimePoint end_time;
  uint64_t first_sequence = 0;
  uint64_t sequence_count = 0;  // 0 if the sequence numbers are unknown.
  std::string cause;            // May be empty.
};

// "lost", "without all layers", "unverified" or "withheld".
const char* get_gap_kind_name(GapKind kind);

// What is known of a source so far. Every gap before last_item_time is listed or counted.
struct SourceAccount {
  std::string name;
  uint64_t item_count = 0;
  TimePoint last_item_time;  // At first the start of the recording. A track's idle report advances it too.
  std::vector<Gap> gaps;
  uint64_t unlisted_gap_count = 0;
  TimePoint first_item_time;  // 0 without an item.
  // No file stores these two, which describe a stream that is being recorded.
  bool is_joining = false;  // A layer awaits its first key frame, and the time to join has not passed.
  bool is_silent = false;   // Its first or next frame is overdue.
};

struct Tolerances {
  Duration max_gap{};                            // A gap is tolerated if it is shorter.
  std::map<std::string, Duration> max_silences;  // By pattern. Other sources may be silent for any time.
};

// Whether "SITE/NAME" or "SITE/INDEX" matches `pattern`, in which either part may be *. Case is ignored.
bool matches_pattern(const std::string& pattern, const std::string& name);

// The lines that `record` logs at its end. The recording is complete exactly if there are no failures.
struct Verdict {
  std::vector<std::string> details;
  std::vector<std::string> failures;
};

class SourceReport {
 public:
  // Further gaps are counted, but not listed. The first one that is not withheld is always listed.
  static constexpr size_t kMaxListedGapCount = 100;

  // `item_name` is "frame" or "message". Times are stated relative to start_time.
  SourceReport(std::string_view item_name, TimePoint start_time)
      : item_name_(item_name), start_time_(start_time), last_item_time_(start_time) {}

  void add_item(TimePoint capture_time);
  // Extends the previous gap if `gap` has the same kind, and continues its sequence numbers.
  void add_gap(Gap gap);
  [[nodiscard]] bool is_empty() const { return item_count_ == 0 && gaps_.empty(); }

  [[nodiscard]] uint64_t get_item_count() const { return item_count_; }
  [[nodiscard]] SourceAccount make_account(const std::string& name) const {
    return {name, item_count_, last_item_time_, gaps_, unlisted_gap_count_, first_item_time_};
  }
  void append_verdict(const std::string& name, TimePoint stop_time, const Tolerances& tolerances,
                      Verdict& verdict) const;

 private:
  struct GapTotal {
    uint64_t gap_count = 0;
    uint64_t sequence_count = 0;
    Gap longest_gap;
  };

  [[nodiscard]] const GapTotal& get_total(GapKind kind) const { return totals_[static_cast<size_t>(kind)]; }
  [[nodiscard]] std::string format_gap(const Gap& gap) const;

  std::string_view item_name_;
  TimePoint start_time_;
  uint64_t item_count_ = 0;
  TimePoint first_item_time_;
  TimePoint last_item_time_;
  Duration longest_silence_{};
  std::vector<Gap> gaps_;  // The first kMaxListedGapCount, and the newest.
  uint64_t unlisted_gap_count_ = 0;
  std::array<GapTotal, static_cast<size_t>(GapKind::kWithheld) + 1> totals_;
};

}  // namespace viewcast::recording
