#include "tools/recording/source_report.h"

#include <fmt/core.h>
#include <fnmatch.h>

#include <algorithm>
#include <utility>

namespace viewcast::recording {
namespace {

Duration get_duration(const Gap& gap) {
  return std::max(gap.end_time - gap.start_time, Duration());
}

}  // namespace

const char* get_gap_kind_name(GapKind kind) {
  return std::array{"lost", "without all layers", "unverified", "withheld"}.at(static_cast<size_t>(kind));
}

bool matches_pattern(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), FNM_CASEFOLD) == 0;
}

void SourceReport::add_item(TimePoint capture_time) {
  if (item_count_++ == 0) first_item_time_ = capture_time;
  longest_silence_ = std::max(longest_silence_, capture_time - std::exchange(last_item_time_, capture_time));
}

void SourceReport::add_gap(Gap gap) {
  GapTotal& total = totals_[static_cast<size_t>(gap.kind)];
  total.sequence_count += gap.sequence_count;
  if (!gaps_.empty() && gaps_.back().kind == gap.kind && gap.sequence_count > 0 &&
      gaps_.back().first_sequence + gaps_.back().sequence_count == gap.first_sequence) {
    gaps_.back().sequence_count += gap.sequence_count;
    gaps_.back().end_time = gap.end_time;
  } else {
    if (gaps_.size() > kMaxListedGapCount) {
      // A take's verdict uses only the listed gaps.
      const auto first_failure =
          std::ranges::find_if(gaps_, [](const Gap& entry) { return entry.kind != GapKind::kWithheld; });
      gaps_.erase(gaps_.end() - (first_failure == gaps_.end() - 1 ? 2 : 1));
      ++unlisted_gap_count_;
    }
    gaps_.push_back(std::move(gap));
    ++total.gap_count;
  }
  if (get_duration(gaps_.back()) >= get_duration(total.longest_gap)) total.longest_gap = gaps_.back();
}

std::string SourceReport::format_gap(const Gap& gap) const {
  std::string text = fmt::format("{} from {:.2f} to {:.2f} s", get_gap_kind_name(gap.kind),
                                 to_seconds(gap.start_time - start_time_), to_seconds(gap.end_time - start_time_));
  if (gap.sequence_count > 0)
    text += fmt::format(": {}s {} to {}", item_name_, gap.first_sequence, gap.first_sequence + gap.sequence_count - 1);
  return gap.cause.empty() ? text : fmt::format("{} ({})", text, gap.cause);
}

void SourceReport::append_verdict(const std::string& name, TimePoint stop_time, const Tolerances& tolerances,
                                  Verdict& verdict) const {
  std::string counts =
      fmt::format("{} {}s, {} lost", item_count_, item_name_, get_total(GapKind::kLost).sequence_count);
  if (const uint64_t count = get_total(GapKind::kPartial).sequence_count)
    counts += fmt::format(", {} without all layers", count);
  if (const uint64_t count = get_total(GapKind::kWithheld).sequence_count)
    counts += fmt::format(", {} withheld", count);
  verdict.details.push_back(fmt::format("{}: {}", name, counts));
  if (item_count_ > 0) {
    verdict.details.push_back(fmt::format("  recorded from {:.2f} to {:.2f} s",
                                          to_seconds(first_item_time_ - start_time_),
                                          to_seconds(last_item_time_ - start_time_)));
  }
  for (const Gap& gap : gaps_) verdict.details.push_back("  " + format_gap(gap));
  if (unlisted_gap_count_ > 0) verdict.details.push_back(fmt::format("  and {} more gaps", unlisted_gap_count_));

  if (item_count_ == 0 && !gaps_.empty()) {
    verdict.failures.push_back(fmt::format("{} has no {}: {}", name, item_name_, format_gap(gaps_.back())));
    return;
  }
  for (const GapKind kind : {GapKind::kLost, GapKind::kPartial, GapKind::kUnverified}) {
    const GapTotal& total = get_total(kind);
    if (total.gap_count == 0 || get_duration(total.longest_gap) < tolerances.max_gap) continue;
    const std::string subject = total.gap_count == 1 ? "a gap," : fmt::format("{} gaps, the longest", total.gap_count);
    verdict.failures.push_back(fmt::format("{} has {} {}", name, subject, format_gap(total.longest_gap)));
  }
  const Duration silence = std::max(longest_silence_, stop_time - last_item_time_);
  for (const auto& [pattern, max_silence] : tolerances.max_silences) {
    if (silence <= max_silence || !matches_pattern(pattern, name)) continue;
    verdict.failures.push_back(fmt::format("{} has no {} for {:.2f} s, which exceeds --max-silence-s {} {}", name,
                                           item_name_, to_seconds(silence), pattern, to_seconds(max_silence)));
  }
}

}  // namespace viewcast::recording
