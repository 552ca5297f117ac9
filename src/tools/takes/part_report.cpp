#include "tools/takes/part_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <climits>

#include "core/base/identifiers.h"
#include "platform/files/json_field.h"

namespace viewcast::takes {
namespace {

using nlohmann::json;

// A double holds each integer of this range.
constexpr NumberRange kIntegerRange{.maximum = 9e15};

int64_t to_unix_us(TimePoint time) {
  return time.time_since_epoch().count();
}

json format_gap_fields(const Gap& gap) {
  return {{"kind", get_gap_kind_name(gap.kind)},
          {"start_us", to_unix_us(gap.start_time)},
          {"end_us", to_unix_us(gap.end_time)},
          {"count", gap.sequence_count},
          {"cause", gap.cause}};
}

json format_accounts(const std::vector<SourceAccount>& accounts) {
  json::array_t entries;
  for (const SourceAccount& account : accounts) {
    json::array_t gaps;
    std::ranges::transform(account.gaps, std::back_inserter(gaps), format_gap_fields);
    entries.push_back({{"name", account.name},
                       {"count", account.item_count},
                       {"last_us", to_unix_us(account.last_item_time)},
                       {"gaps", gaps},
                       {"unlisted_gap_count", account.unlisted_gap_count}});
    if (account.first_item_time > TimePoint()) entries.back()["first_us"] = to_unix_us(account.first_item_time);
  }
  return entries;
}

uint64_t read_count(const JsonField& field) {
  return static_cast<uint64_t>(field.get_number(kIntegerRange));
}

TimePoint read_time(const JsonField& field) {
  return TimePoint(Duration(read_count(field)));
}

std::string read_name(const JsonField& field) {
  if (!is_valid_name(field.get_string())) field.reject_value("a name");
  return field.get_string();
}

std::string read_text(const JsonField& field) {
  std::string text = field.get_string();
  if (std::ranges::any_of(text, [](unsigned char character) { return character < ' '; }))
    field.reject_value("text without control characters");
  return text;
}

GapKind read_gap_kind(const JsonField& field) {
  for (const GapKind kind : {GapKind::kLost, GapKind::kPartial, GapKind::kUnverified, GapKind::kWithheld}) {
    if (field.get_string() == get_gap_kind_name(kind)) return kind;
  }
  field.reject_value("a kind of gap");
}

Gap read_gap(const JsonField& gap) {
  return {.kind = read_gap_kind(gap.get_member("kind")),
          .start_time = read_time(gap.get_member("start_us")),
          .end_time = read_time(gap.get_member("end_us")),
          .sequence_count = read_count(gap.get_member("count")),
          .cause = read_text(gap.get_member("cause"))};
}

std::vector<SourceAccount> read_accounts(const JsonField& field) {
  std::vector<SourceAccount> accounts;
  for (const JsonField& entry : field.get_elements(0, SIZE_MAX)) {
    SourceAccount& account =
        accounts.emplace_back(SourceAccount{.name = read_text(entry.get_member("name")),
                                            .item_count = read_count(entry.get_member("count")),
                                            .last_item_time = read_time(entry.get_member("last_us")),
                                            .unlisted_gap_count = read_count(entry.get_member("unlisted_gap_count"))});
    if (const auto time = entry.find_member("first_us")) account.first_item_time = read_time(*time);
    for (const JsonField& gap : entry.get_member("gaps").get_elements(0, SIZE_MAX)) {
      account.gaps.push_back(read_gap(gap));
    }
  }
  return accounts;
}

}  // namespace

void PartReport::shift_times(Duration offset) {
  start_time += offset;
  join_time += offset;
  for (std::optional<TimePoint>* time : {&stop_time, &end_time}) {
    if (*time) **time += offset;
  }
  for (std::vector<SourceAccount>* accounts : {&sources, &off_air_sources}) {
    for (SourceAccount& account : *accounts) {
      account.last_item_time += offset;
      if (account.first_item_time > TimePoint()) account.first_item_time += offset;
      for (Gap& gap : account.gaps) {
        gap.start_time += offset;
        gap.end_time += offset;
      }
    }
  }
}

std::string format_part_report(const PartReport& report) {
  json root{{"take", report.take_name},
            {"site", report.site_name},
            {"part_number", report.part_number},
            {"part_id", report.part_id},
            {"is_off_air", report.is_off_air},
            {"start_us", to_unix_us(report.start_time)},
            {"join_us", to_unix_us(report.join_time)},
            {"sites", report.site_names},
            {"sources", format_accounts(report.sources)},
            {"off_air_sources", format_accounts(report.off_air_sources)}};
  if (!report.stopped_site_names.empty()) root["stopped_sites"] = report.stopped_site_names;
  if (report.stop_time) root["stop_us"] = to_unix_us(*report.stop_time);
  if (report.is_stop_private) root["is_stop_private"] = true;
  if (report.end_time) root["end_us"] = to_unix_us(*report.end_time);
  if (report.clock_error) root["clock_error_us"] = report.clock_error->count();
  return root.dump();
}

PartReport parse_part_report(std::string_view text, const std::string& file_name) {
  const json value = parse_json(text, file_name);
  JsonField::Document document{.file_name = file_name};
  const JsonField root(value, "part", document);
  PartReport report{.take_name = read_name(root.get_member("take")),
                    .site_name = read_name(root.get_member("site")),
                    .part_number = root.get_member("part_number").get_integer({.minimum = 1, .maximum = INT_MAX}),
                    // A report that does not say is treated as private.
                    .is_off_air = root.find_boolean("is_off_air").value_or(true),
                    .start_time = read_time(root.get_member("start_us")),
                    .join_time = read_time(root.get_member("join_us")),
                    .sources = read_accounts(root.get_member("sources")),
                    .off_air_sources = read_accounts(root.get_member("off_air_sources"))};
  if (const auto field = root.find_member("stop_us")) report.stop_time = read_time(*field);
  report.is_stop_private = root.find_boolean("is_stop_private").value_or(false);
  if (const auto field = root.find_member("part_id")) report.part_id = read_count(*field);
  if (const auto field = root.find_member("end_us")) report.end_time = read_time(*field);
  if (const auto field = root.find_member("clock_error_us")) report.clock_error = Duration(read_count(*field));
  for (const JsonField& name : root.get_member("sites").get_elements(0, SIZE_MAX))
    report.site_names.push_back(read_name(name));
  if (const auto field = root.find_member("stopped_sites")) {
    for (const JsonField& name : field->get_elements(0, SIZE_MAX)) report.stopped_site_names.push_back(read_name(name));
  }
  return report;
}

void append_take_report(std::string_view text, const std::string& file_name, TakeReport& report) {
  const json value = parse_json(text, file_name);
  JsonField::Document document{.file_name = file_name};
  const JsonField root(value, "take", document);
  const std::string take_name = read_text(root.get_member("take"));
  if (!take_name.empty()) report.take_name = take_name;
  for (const JsonField& gap : root.get_member("gaps").get_elements(0, SIZE_MAX))
    report.gaps.push_back({read_text(gap.get_member("source")), read_gap(gap)});
  for (const JsonField& note : root.get_member("notes").get_elements(0, SIZE_MAX))
    report.notes.push_back(read_text(note));
}

std::string format_take_report(const TakeReport& report) {
  json::array_t gaps;
  for (const TakeGap& entry : report.gaps) {
    json& fields = gaps.emplace_back(format_gap_fields(entry.gap));
    fields["source"] = entry.source_name;
    fields["text"] = report.format_gap(entry);
  }
  return json{
      {"take", report.take_name}, {"is_complete", report.is_complete()}, {"gaps", gaps}, {"notes", report.notes}}
      .dump();
}

}  // namespace viewcast::takes
