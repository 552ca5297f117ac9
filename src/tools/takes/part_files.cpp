#include "tools/takes/part_files.h"

#include <fmt/format.h>

#include "platform/files/sync_file.h"
#include "platform/runtime/process_clock.h"
#include "tools/recording/recorded_layout.h"

namespace viewcast::takes {

PartFiles::PartFiles(const std::filesystem::path& directory, std::function<PartReport()> make_report,
                     PartFileOptions options)
    : make_report_(std::move(make_report)), part_id_(generate_seed() >> 16) {
  const PartReport report = make_report_();
  time_ns_ = static_cast<uint64_t>(report.join_time.time_since_epoch() / 1ns);
  std::filesystem::path on_air_path;
  const auto set_paths = [&](const std::string& stem) {
    on_air_path = directory / "on-air" / report.take_name / (stem + ".mcap");
    off_air_path_ = directory / "off-air" / report.take_name / (stem + ".off-air.mcap");
  };
  do {
    set_paths(fmt::format("{}-{}", report.site_name, ++part_number_));
  } while (exists(on_air_path) || exists(off_air_path_));
  if (part_number_ == 1 && options.may_have_predecessor)
    set_paths(fmt::format("{}-1-{:012x}", report.site_name, part_id_));
  if (options.is_private_take) {
    create_off_air_file();
    return;
  }
  create_synced_directories(on_air_path.parent_path());
  on_air_.emplace(on_air_path);
  flush_chunk();
}

void PartFiles::create_off_air_file() {
  create_synced_directories(off_air_path_.parent_path());
  off_air_.emplace(off_air_path_);
  if (!layout_text_.empty()) off_air_->writer.write_layout(time_ns_, layout_text_);
  flush_chunk();  // The report that marks the file precedes its first frame.
}

void PartFiles::write_frame(const recording::RecordedFrame& frame, bool is_private) {
  time_ns_ = std::max(time_ns_, frame.instant_time_ns);
  OffAirSource& source = sources_[std::string(frame.stream_name)];
  ++source.item_count;
  if (!is_private && on_air_) return on_air_->writer.write_frame(frame);
  if (!off_air_) create_off_air_file();
  off_air_.value().writer.write_frame(frame);
  const TimePoint time(Duration((frame.track ? frame.instant_time_ns : frame.capture_time_ns) / 1000));
  source.report.add_item(time);
  source.report.add_gap({GapKind::kWithheld, time, time, source.item_count, 1, "off the air"});
}

// The dancers' positions may come from a track that is off the air.
void PartFiles::write_layout(uint64_t time_ns, const SpaceLayout& layout) {
  SpaceLayout fixed_layout = layout;
  for (SiteLayout& site : fixed_layout.sites) site.dancer_positions.clear();
  layout_text_ = recording::format_layout(fixed_layout);
  for (auto* output : {&on_air_, &off_air_}) {
    if (*output) (*output)->writer.write_layout(time_ns, layout_text_);
  }
}

void PartFiles::flush_chunk() {
  PartReport report = make_report_();
  report.part_number = part_number_;
  report.part_id = part_id_;
  for (const auto& [name, source] : sources_) {
    if (!source.report.is_empty()) report.off_air_sources.push_back(source.report.make_account(name));
  }
  for (auto* output : {&on_air_, &off_air_}) {
    if (!*output) continue;
    report.is_off_air = output == &off_air_;
    (*output)->writer.write_document(recording::kPartTopic, time_ns_, format_part_report(report));
    (*output)->writer.flush_chunk();
  }
}

void PartFiles::poll_tasks() {
  for (auto* output : {&on_air_, &off_air_}) {
    if (*output) (*output)->file.poll_tasks();
  }
}

void PartFiles::finish_files() {
  flush_chunk();
  for (auto* output : {&on_air_, &off_air_}) {
    if (*output) (*output)->finish_file();
  }
}

}  // namespace viewcast::takes
