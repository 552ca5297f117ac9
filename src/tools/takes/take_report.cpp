// Derives what a take lacks from the reports of its parts.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "core/base/identifiers.h"
#include "tools/takes/part_report.h"

namespace viewcast::takes {
namespace {

// A stream may begin this long after the start cue, which must first reach the most distant recorder.
constexpr Duration kMaxStartDelay = 500ms;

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

// A recorder that has missed the stop cue records on, and what it lacks after stop_time is no part of the take.
void add_source_gaps(TakeReport& take, const std::vector<SourceAccount>& sources, TimePoint stop_time = kNever) {
  for (const SourceAccount& source : sources) {
    for (const Gap& gap : source.gaps) {
      if (gap.start_time <= stop_time || gap.kind == GapKind::kWithheld) take.gaps.push_back({source.name, gap});
    }
    if (source.unlisted_gap_count > 0)
      take.notes.push_back(fmt::format("{} has {} more gaps", source.name, source.unlisted_gap_count));
  }
}

// What a site lacks if `report` is that of its first part. The gateway's cache may supply frames from before the join.
void add_start_gaps(TakeReport& take, const PartReport& report) {
  const Duration join_delay = report.join_time - report.start_time;
  if (join_delay > kMaxTrackBacklog)
    return add_unverified_gap(take, report.site_name, report.start_time, report.join_time, "no part covers the start");
  if (join_delay <= kMaxStartDelay) return;
  for (const SourceAccount& source : report.sources) {
    if (parse_stream_name(source.name) && source.first_item_time > report.start_time + kMaxStartDelay)
      add_unverified_gap(take, source.name, report.start_time, source.first_item_time, "the recorder started late");
  }
}

// From when the site's `next` part accounts for a source, or for all if source_name is empty. A recorder lists no gap
// for a source that joins within kJoinTimeout.
TimePoint get_resume_time(const PartReport& next, std::string_view source_name) {
  TimePoint time = next.join_time;
  for (const SourceAccount& source : next.sources) {
    if (source_name.empty() || source.name == source_name) time = std::max(time, source.first_item_time);
  }
  return std::min(time, next.join_time + recording::kJoinTimeout);
}

// Accounts for the time from the end of a part until the site's `next` part, or until the end of the take.
void add_end_gaps(TakeReport& take, const PartReport& report, const PartReport* next, TimePoint space_stop_time) {
  const auto add_gap = [&](const std::string& source_name, TimePoint start_time, const char* cause) {
    const TimePoint end_time = next != nullptr ? get_resume_time(*next, source_name) : take.end_time;
    if (next == nullptr || end_time > start_time)
      add_unverified_gap(take, source_name.empty() ? report.site_name : source_name, start_time, end_time, cause);
  };
  if (!report.end_time) {
    constexpr const char* kCause = "the file ends early, as when its recorder crashes";
    for (const SourceAccount& source : report.sources) add_gap(source.name, source.last_item_time, kCause);
    if (report.sources.empty()) add_gap("", report.join_time, kCause);
  } else if (!report.stop_time) {
    add_gap("", *report.end_time, "its recorder was stopped");
  } else if (next != nullptr || (report.is_stop_private && *report.stop_time < space_stop_time)) {
    add_gap("", *report.stop_time, "the take was stopped");
  }
}

void add_part_gaps(TakeReport& take, const Part& part, const PartReport* next) {
  const PartReport& report = part.get_report();
  add_source_gaps(take, report.sources, report.stop_time.value_or(kNever));
  if (part.off_air == nullptr) add_source_gaps(take, report.off_air_sources);
  const TimePoint end_time = report.end_time.value_or(next != nullptr ? get_resume_time(*next, "") : take.end_time);
  if (part.on_air == nullptr && count_items(report.sources) > count_items(report.off_air_sources))
    add_unverified_gap(take, report.site_name, report.join_time, end_time, "only its off-air file is among the inputs");
  if (report.site_names.empty() && report.end_time)
    add_unverified_gap(take, report.site_name, report.join_time, end_time, "its recorder reached no gateway");
}

// Orders a site's parts, and omits each one whose time another covers, as when two recorders have overlapped.
std::vector<Part> select_needed_parts(std::vector<Part> parts) {
  std::ranges::stable_sort(parts, {}, [](const Part& part) { return part.get_report().join_time; });
  std::vector<Part> needed_parts;
  for (const Part& part : parts) {
    const PartReport& report = part.get_report();
    if (!needed_parts.empty()) {
      const PartReport& previous = needed_parts.back().get_report();
      const bool has_previous_stop = previous.end_time && previous.stop_time && !previous.is_stop_private;
      if (has_previous_stop && report.start_time < *previous.stop_time) continue;
      TakeReport start;
      add_start_gaps(start, report);
      const bool has_same_start = report.start_time - previous.start_time <= kMaxStartDelay;
      if (has_same_start && start.gaps.empty() && report.stop_time) needed_parts.clear();
    }
    needed_parts.push_back(part);
  }
  return needed_parts;
}

void add_site_gaps(TakeReport& take, const std::vector<Part>& parts, TimePoint space_stop_time) {
  const PartReport& first = parts.front().get_report();
  add_start_gaps(take, first);
  for (size_t index = 0; index < parts.size(); ++index) {
    const PartReport* next = index + 1 < parts.size() ? &parts[index + 1].get_report() : nullptr;
    add_part_gaps(take, parts[index], next);
    add_end_gaps(take, parts[index].get_report(), next, space_stop_time);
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
  std::map<SiteId, std::map<std::pair<int, uint64_t>, Part>> site_parts;
  TimePoint space_stop_time = kDistantPast;  // Of the cue that was sent to all sites.
  std::map<std::string, SiteId> expected_sites;
  std::set<std::string> stopped_site_names;
  for (const PartReport& report : parts) {
    take.take_name = report.take_name;
    take.end_time = std::max(take.end_time, report.stop_time.value_or(report.join_time));
    if (report.stop_time && !report.is_stop_private) space_stop_time = std::max(space_stop_time, *report.stop_time);
    Part& part = site_parts[make_site_id(report.site_name)][{report.part_number, report.part_id}];
    if (report.is_off_air) take.notes.push_back(fmt::format("{}'s off-air material is included", report.site_name));
    (report.is_off_air ? part.off_air : part.on_air) = &report;
    for (const std::string& name : report.site_names) expected_sites[name] = make_site_id(name);
    stopped_site_names.insert(report.stopped_site_names.begin(), report.stopped_site_names.end());
  }
  // If each site has stopped off the air, the take lasts until the last of them. A part may trail its own cue.
  if (space_stop_time == kDistantPast) space_stop_time = last_item_time - kMaxStartDelay;
  for (const auto& [name, site] : expected_sites) {
    if (site_parts.contains(site)) continue;
    add_unverified_gap(take, name, take.start_time, take.end_time,
                       fmt::format("{}no part of this site is among the inputs",
                                   stopped_site_names.contains(name) ? "its gateways were shut down, and " : ""));
  }
  for (const auto& numbered_parts : std::views::values(site_parts)) {
    const auto values = std::views::values(numbered_parts);
    add_site_gaps(take, select_needed_parts({values.begin(), values.end()}), space_stop_time);
  }
  std::ranges::stable_sort(take.gaps, {}, &TakeGap::source_name);
  std::ranges::sort(take.notes);
  return take;
}

std::string describe_part_problem(PartReport part) {
  if (part.site_names.empty()) return "no gateway has answered";
  part.site_names = {part.site_name};
  if (!part.end_time) part.end_time = part.stop_time = part.stop_time.value_or(kNever);
  std::set<std::string> names;
  for (const TakeGap& entry : make_take_report({&part, 1}, part.start_time, part.start_time).gaps) {
    if (entry.gap.kind != GapKind::kWithheld) names.insert(entry.source_name);
  }
  for (const SourceAccount& source : part.sources) {
    if (source.is_silent) names.insert(source.name);
  }
  return names.empty() ? "" : fmt::format("gaps in {}", fmt::join(names, ", "));
}

}  // namespace viewcast::takes
