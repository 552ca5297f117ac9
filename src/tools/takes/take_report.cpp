// Derives what a take lacks from the reports of its parts.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "core/base/identifiers.h"
#include "tools/takes/part_report.h"

namespace viewcast::takes {
namespace {

// From a cue until the most distant recorder has it, over a new track.
constexpr Duration kMaxCueDelay = 2s;

uint64_t count_items(const std::vector<SourceAccount>& accounts) {
  uint64_t count = 0;
  for (const SourceAccount& account : accounts) count += account.item_count;
  return count;
}

// The two files of one run of a recorder. Either may be absent.
struct Part {
  const PartReport* on_air = nullptr;
  const PartReport* off_air = nullptr;

  // A crash or an interrupted copy may cut the two at different times. Only the earlier report holds for both.
  [[nodiscard]] const PartReport& get_report() const {
    if (on_air == nullptr || off_air == nullptr) return on_air != nullptr ? *on_air : *off_air;
    const auto get_progress = [](const PartReport* report) {
      return std::pair(report->end_time.has_value(), count_items(report->sources));
    };
    return *std::ranges::min({on_air, off_air}, {}, get_progress);
  }
};

void add_unverified_gap(TakeReport& take, const std::string& source_name, TimePoint start_time, TimePoint end_time,
                        std::string cause) {
  take.gaps.push_back({source_name,
                       {.kind = GapKind::kUnverified,
                        .start_time = start_time,
                        .end_time = std::max(start_time, end_time),
                        .cause = std::move(cause)}});
}

void add_source_gaps(TakeReport& take, const std::vector<SourceAccount>& sources) {
  for (const SourceAccount& source : sources) {
    for (const Gap& gap : source.gaps) take.gaps.push_back({source.name, gap});
    if (source.unlisted_gap_count > 0)
      take.notes.push_back(fmt::format("{} has {} more gaps", source.name, source.unlisted_gap_count));
  }
}

// From when the site's `next` part accounts for a source, or for all if source_name is empty. A recorder lists no gap
// for a source that joins within kJoinTimeout. Without a next part, this is the end of the take.
TimePoint get_resume_time(const TakeReport& take, const PartReport* next, std::string_view source_name = {}) {
  if (next == nullptr) return take.end_time;
  TimePoint time = next->join_time;
  for (const SourceAccount& source : next->sources) {
    if (source_name.empty() || source.name == source_name) time = std::max(time, source.first_item_time);
  }
  return std::min(time, next->join_time + recording::kJoinTimeout);
}

void add_part_gaps(TakeReport& take, const Part& part, const PartReport* next) {
  const PartReport& report = part.get_report();
  const TimePoint next_time = get_resume_time(take, next);
  add_source_gaps(take, report.sources);
  if (part.off_air == nullptr) add_source_gaps(take, report.off_air_sources);
  const TimePoint end_time = report.end_time.value_or(next_time);
  if (part.on_air == nullptr && count_items(report.sources) > count_items(report.off_air_sources))
    add_unverified_gap(take, report.site_name, report.join_time, end_time, "only its off-air file is among the inputs");
  if (report.site_names.empty() && report.end_time)
    add_unverified_gap(take, report.site_name, report.join_time, end_time, "its recorder reached no gateway");
  if (report.end_time) {
    if (!report.stop_time) add_unverified_gap(take, report.site_name, end_time, next_time, "its recorder was stopped");
    return;
  }
  constexpr const char* kCause = "the file ends early, as when its recorder crashes";
  for (const SourceAccount& source : report.sources)
    add_unverified_gap(take, source.name, source.last_item_time, get_resume_time(take, next, source.name), kCause);
  if (report.sources.empty()) add_unverified_gap(take, report.site_name, report.join_time, next_time, kCause);
}

void add_site_gaps(TakeReport& take, const std::vector<Part>& parts) {
  const PartReport& first = parts.front().get_report();
  if (first.join_time - first.start_time > kMaxCueDelay)
    add_unverified_gap(take, first.site_name, first.start_time, first.join_time, "no part covers the start");
  for (size_t index = 0; index < parts.size(); ++index) {
    const PartReport& report = parts[index].get_report();
    const PartReport* next = index + 1 < parts.size() ? &parts[index + 1].get_report() : nullptr;
    if (next != nullptr && report.stop_time)
      add_unverified_gap(take, report.site_name, *report.stop_time, get_resume_time(take, next),
                         "the take was stopped");
    add_part_gaps(take, parts[index], next);
  }
  take.notes.push_back(first.clock_error
                           ? fmt::format("{}'s times are within {:.1f} ms of the clock of the space", first.site_name,
                                         1000 * to_seconds(*first.clock_error))
                           : fmt::format("{} has no time reference, and is aligned by the start cue", first.site_name));
}

}  // namespace

bool TakeReport::is_complete() const {
  return std::ranges::all_of(gaps, [](const TakeGap& entry) { return entry.gap.kind == GapKind::kWithheld; });
}

std::string TakeReport::format_gap(const TakeGap& entry) const {
  const Gap& gap = entry.gap;
  const auto to_offset_s = [this](TimePoint time) { return to_seconds(time - start_time); };
  std::string text = fmt::format("{}: {} from {:.2f} to {:.2f} s", entry.source_name, get_gap_kind_name(gap.kind),
                                 to_offset_s(gap.start_time), to_offset_s(gap.end_time));
  if (gap.sequence_count > 0) {
    text += fmt::format(", {} {}{}", gap.sequence_count, parse_stream_name(entry.source_name) ? "frame" : "message",
                        gap.sequence_count == 1 ? "" : "s");
  }
  return gap.cause.empty() ? text : fmt::format("{} ({})", text, gap.cause);
}

TakeReport make_take_report(std::span<const PartReport> parts, TimePoint first_item_time, TimePoint last_item_time) {
  TakeReport take{.start_time = first_item_time, .end_time = last_item_time};
  std::map<SiteId, std::map<int, Part>> site_parts;
  std::map<std::string, SiteId> expected_sites;
  for (const PartReport& report : parts) {
    take.take_name = report.take_name;
    take.end_time = std::max(take.end_time, report.stop_time.value_or(report.join_time));
    Part& part = site_parts[make_site_id(report.site_name)][report.part_number];
    if (report.is_off_air) take.notes.push_back(fmt::format("{}'s off-air material is included", report.site_name));
    (report.is_off_air ? part.off_air : part.on_air) = &report;
    for (const std::string& name : report.site_names) expected_sites[name] = make_site_id(name);
  }
  for (const auto& [name, site] : expected_sites) {
    if (!site_parts.contains(site))
      add_unverified_gap(take, name, take.start_time, take.end_time, "no part of this site is among the inputs");
  }
  for (const auto& numbered_parts : std::views::values(site_parts)) {
    const auto values = std::views::values(numbered_parts);
    add_site_gaps(take, {values.begin(), values.end()});
  }
  std::ranges::stable_sort(take.gaps, {}, &TakeGap::source_name);
  std::ranges::sort(take.notes);
  return take;
}

}  // namespace viewcast::takes
