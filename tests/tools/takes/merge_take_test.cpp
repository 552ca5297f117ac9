// Writes parts as a recorder does, and merges them.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "platform/files/read_file.h"
#include "support/temporary_directory.h"
#include "tools/recording/recording_file.h"
#include "tools/takes/part_files.h"
#include "tools/takes/take_commands.h"

namespace viewcast::takes {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr TimePoint kStartTime(1'000'000s);

struct PartPlan {
  std::string site_name;
  int first_second = 0;
  int end_second = 10;  // The take's stop cue is at second 10.
  bool is_finished = true;
  std::pair<int, int> off_air_seconds{};
  std::optional<Duration> clock_error = 2ms;
  Duration clock_offset{};
  std::string take_name = "run";
  Duration join_duration{};  // Before the first frame.
  PartFileOptions file_options{};
  std::string disk_name;  // The recorder's subdirectory.
};

class MergeTakeTest : public testing::Test {
 protected:
  // Each second has a chunk with one frame of SITE/0 and one message of SITE/cues.
  void write_part(const PartPlan& plan) {
    const TimePoint start_time = kStartTime + plan.clock_offset;
    PartReport report{.take_name = plan.take_name,
                      .site_name = plan.site_name,
                      .start_time = start_time,
                      .join_time = start_time + plan.first_second * 1s - plan.join_duration,
                      .clock_error = plan.clock_error,
                      .site_names = {"lon", "nyc"},
                      .sources = {{.name = plan.site_name + "/0"}}};
    const std::string track_name = plan.site_name + "/cues";
    PartFiles files(directory.get_path() / plan.disk_name, [&report] { return report; }, plan.file_options);
    for (int second = plan.first_second; second < plan.end_second; ++second) {
      SourceAccount& source = report.sources[0];
      source.last_item_time = start_time + second * 1s;
      if (source.item_count == 0) source.first_item_time = source.last_item_time;
      source.item_count += 2;
      const auto time_ns = static_cast<uint64_t>(source.last_item_time.time_since_epoch() / 1ns);
      const bool is_private = second >= plan.off_air_seconds.first && second < plan.off_air_seconds.second;
      const ByteVector payload(100, is_private ? 'P' : 'a' + second);
      recording::RecordedFrame item{source.name, time_ns, time_ns, 1, static_cast<uint64_t>(second), true, payload};
      item.tick_period_us = 66'667;
      files.write_frame(item, is_private);
      files.write_frame(
          {track_name, time_ns, time_ns, 1, item.sequence, true, payload, {}, recording::TrackDeclaration()},
          is_private);
      files.flush_chunk();
    }
    const fs::path path = get_directory("on-air") / fmt::format("{}-1.mcap", plan.site_name);
    report.stop_time = report.end_time = start_time + 10s;
    files.finish_files();
    if (plan.is_finished) return;
    // As a crash within the last chunk.
    fs::resize_file(path, read_file(path, 1 << 20).rfind("\"end_us\":1000010"));
  }

  [[nodiscard]] fs::path get_directory(const char* kind) const { return directory.get_path() / kind / "run"; }

  // Also reads the result into `items` and `gap_texts`.
  bool merge_parts() {
    fs::remove(options.output_file);
    const bool is_complete = merge_take(options);
    items.clear();
    gap_texts.clear();
    std::ifstream input = recording::open_recording(options.output_file);
    recording::RecordingReader reader(input, options.output_file);
    reader.set_document_handler(recording::kTakeTopic, [this](std::string_view text) {
      const auto report = nlohmann::json::parse(text);
      for (const auto& gap : report.at("gaps")) gap_texts.push_back(gap.at("text"));
    });
    while (const auto item = reader.read_frame())
      items[std::string(item->stream_name)].push_back(item->instant_time_ns);
    EXPECT_EQ(reader.get_damage(), "");
    return is_complete;
  }

  TemporaryDirectory directory;
  MergeOptions options{.inputs = {get_directory("on-air")}, .output_file = directory.get_path() / "take.mcap"};
  std::map<std::string, std::vector<uint64_t>> items;
  std::vector<std::string> gap_texts;
};

TEST_F(MergeTakeTest, TheFramesOfATickShareOneInstantDespiteAClockError) {
  write_part({"lon"});
  write_part({.site_name = "nyc", .clock_offset = 3ms});
  EXPECT_TRUE(merge_parts());
  EXPECT_THAT(gap_texts, IsEmpty());
  EXPECT_EQ(items["lon/0"].size(), 10);
  EXPECT_EQ(items["nyc/0"], items["lon/0"]);
  EXPECT_EQ(items["nyc/cues"].at(0), items["lon/cues"].at(0) + 3'000'000);
}

TEST_F(MergeTakeTest, APartWithoutATimeReferenceIsAlignedByItsCue) {
  write_part({.site_name = "lon", .clock_error = std::nullopt, .clock_offset = -90s});
  write_part({"nyc"});
  EXPECT_TRUE(merge_parts());
  EXPECT_EQ(items["lon/cues"], items["nyc/cues"]);
  EXPECT_EQ(items["lon/cues"].at(0), kStartTime.time_since_epoch() / 1ns);
}

TEST_F(MergeTakeTest, AnAbsentSiteAndALateRecorderAreGaps) {
  write_part({.site_name = "ber"});
  write_part({.site_name = "nyc", .first_second = 4});
  EXPECT_FALSE(merge_parts());
  EXPECT_THAT(gap_texts, ElementsAre(HasSubstr("lon: unverified from 0.00 to 10.00 s (no part of this site"),
                                     HasSubstr("nyc: unverified from 0.00 to 4.00 s (no part covers the start")));
}

TEST_F(MergeTakeTest, ACrashCostsTheTimeFromTheLastChunkToTheNextPart) {
  write_part({"lon"});
  write_part({.site_name = "nyc", .end_second = 3, .is_finished = false});
  write_part({.site_name = "nyc", .first_second = 7});
  EXPECT_FALSE(merge_parts());
  EXPECT_EQ(items["nyc/0"].size(), 6);
  EXPECT_THAT(gap_texts, ElementsAre(HasSubstr("nyc/0: unverified from 2.00 to 7.00 s (the file ends early")));
}

TEST_F(MergeTakeTest, TheGapOfACrashEndsAtTheFirstFrameOfTheNextPart) {
  write_part({"lon"});
  write_part({.site_name = "nyc", .end_second = 3, .is_finished = false});
  write_part({.site_name = "nyc", .first_second = 7, .join_duration = 400ms});
  EXPECT_FALSE(merge_parts());
  EXPECT_THAT(gap_texts, ElementsAre(HasSubstr("nyc/0: unverified from 2.00 to 7.00 s")));
}

TEST_F(MergeTakeTest, APartFromASpareDiskHasItsOwnNameAndMerges) {
  write_part({"lon"});
  write_part({.site_name = "nyc", .end_second = 3, .is_finished = false});
  write_part(
      {.site_name = "nyc", .first_second = 7, .file_options = {.may_have_predecessor = true}, .disk_name = "spare"});
  fs::copy(directory.get_path() / "spare/on-air/run", get_directory("on-air"),
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  EXPECT_FALSE(merge_parts());
  EXPECT_EQ(items["nyc/0"].size(), 6);
  EXPECT_THAT(gap_texts, ElementsAre(HasSubstr("nyc/0: unverified from 2.00 to 7.00 s")));
}

TEST_F(MergeTakeTest, OverlappingPartsYieldEachItemOnce) {
  write_part({"lon"});
  write_part({.site_name = "nyc", .end_second = 6, .is_finished = false});
  write_part({.site_name = "nyc", .first_second = 4, .clock_offset = 1ms});
  merge_parts();
  EXPECT_EQ(items["nyc/0"].size(), 10);
  EXPECT_EQ(items["nyc/cues"].size(), 10);
}

TEST_F(MergeTakeTest, APrivateTakeHasOnlyAnOffAirFile) {
  write_part({.site_name = "nyc", .off_air_seconds = {0, 5}, .file_options = {.is_private_take = true}});
  EXPECT_FALSE(exists(get_directory("on-air")));
  options.inputs = {get_directory("off-air")};
  options.includes_off_air = true;
  merge_parts();
  EXPECT_EQ(items["nyc/0"].size(), 10);
  EXPECT_THAT(gap_texts, testing::Each(testing::Not(HasSubstr("nyc"))));
}

TEST_F(MergeTakeTest, AMergedTakeKeepsItsGapsWhenItIsMergedAgain) {
  write_part({"nyc"});
  EXPECT_FALSE(merge_parts());
  const std::vector<std::string> expected_texts = gap_texts;
  options = {.inputs = {options.output_file}, .output_file = directory.get_path() / "again.mcap"};
  EXPECT_FALSE(merge_parts());
  EXPECT_EQ(gap_texts, expected_texts);
}

TEST_F(MergeTakeTest, ADamagedChunkIsAGapAndCostsNoOther) {
  write_part({"lon"});
  write_part({"nyc"});
  const fs::path path = get_directory("on-air") / "nyc-1.mcap";
  std::string content = read_file(path, 1 << 20);
  content[content.find("ffff")] = 'x';
  std::ofstream(path) << content;
  EXPECT_FALSE(merge_parts());
  EXPECT_EQ(items["nyc/0"].size(), 9);
  EXPECT_THAT(gap_texts, ElementsAre("nyc: unverified from 4.00 to 6.00 s (the file is damaged or cut off)"));
}

TEST_F(MergeTakeTest, TheGapOfADamagedFirstChunkStartsWithItsPart) {
  write_part({"lon"});
  write_part({"nyc"});
  const fs::path path = get_directory("on-air") / "nyc-1.mcap";
  std::string content = read_file(path, 1 << 20);
  content[content.find("aaaa")] = content[content.find("join_us")] = 'x';
  std::ofstream(path) << content;
  EXPECT_FALSE(merge_parts());
  EXPECT_THAT(gap_texts, ElementsAre("nyc: unverified from 0.00 to 1.00 s (the file is damaged or cut off)"));
}

TEST_F(MergeTakeTest, APartThatAFullDiskOrAPowerCutLeftBlankIsAGap) {
  write_part({"nyc"});
  for (const std::string& content : {std::string(), std::string("\x89MC"), std::string(5000, '\0')}) {
    std::ofstream(get_directory("on-air") / "lon-1.mcap") << content;
    EXPECT_FALSE(merge_parts());
    EXPECT_EQ(items["nyc/0"].size(), 10);
    EXPECT_THAT(gap_texts, ElementsAre(HasSubstr("lon: unverified from 0.00 to 10.00 s"),
                                       HasSubstr("lon-1.mcap: unverified from 0.00 to 10.00 s (the file is empty")));
  }
}

TEST_F(MergeTakeTest, AFileWithoutAnIntactChunkIsRefusedWithThatCause) {
  write_part({"nyc"});
  for (const size_t size : {100, 0}) {
    fs::resize_file(get_directory("on-air") / "nyc-1.mcap", size);
    EXPECT_THAT([&] { merge_parts(); },
                ThrowsMessage<InputError>(HasSubstr("nyc-1.mcap: is empty, cut off or damaged")));
  }
}

TEST_F(MergeTakeTest, AMergedTakeAndItsCopyYieldEachItemAndGapOnce) {
  write_part({"nyc"});
  merge_parts();
  const auto expected = std::pair(items, gap_texts);
  const fs::path copy = directory.get_path() / "copy.mcap";
  fs::copy_file(options.output_file, copy);
  options = {.inputs = {options.output_file, copy}, .output_file = directory.get_path() / "again.mcap"};
  EXPECT_FALSE(merge_parts());
  EXPECT_EQ(std::pair(items, gap_texts), expected);
}

TEST_F(MergeTakeTest, OffAirMaterialIsStoredApartAndMergedOnlyOnRequest) {
  write_part({"lon"});
  write_part({.site_name = "nyc", .off_air_seconds = {2, 5}});
  EXPECT_EQ(read_file(get_directory("on-air") / "nyc-1.mcap", 1 << 20).find("PPPP"), std::string::npos);
  EXPECT_TRUE(merge_parts());
  EXPECT_THAT(gap_texts, ElementsAre("nyc/0: withheld from 2.00 to 4.00 s, 3 frames (off the air)",
                                     "nyc/cues: withheld from 2.00 to 4.00 s, 3 messages (off the air)"));

  fs::rename(get_directory("off-air") / "nyc-1.off-air.mcap", get_directory("on-air") / "renamed.mcap");
  EXPECT_THAT([&] { merge_parts(); }, ThrowsMessage<InputError>(HasSubstr("--with-off-air")));
  EXPECT_FALSE(exists(options.output_file));
  options.includes_off_air = true;
  EXPECT_TRUE(merge_parts());
  EXPECT_THAT(gap_texts, IsEmpty());
  EXPECT_EQ(items["nyc/cues"], items["lon/cues"]);

  fs::remove(get_directory("on-air") / "nyc-1.mcap");
  EXPECT_FALSE(merge_parts());
  EXPECT_THAT(gap_texts, ElementsAre(HasSubstr("only its off-air file")));
}

TEST_F(MergeTakeTest, BadInputsAreRejectedAndNoFileIsChanged) {
  write_part({"lon"});
  write_part({.site_name = "nyc", .take_name = "other"});
  const fs::path part = get_directory("on-air") / "lon-1.mcap";
  const fs::path copy = directory.get_path() / "copy.mcap";
  const fs::path text = directory.get_path() / "text.mcap";
  fs::copy_file(part, copy);
  std::ofstream(text) << "not a recording";
  for (const auto& [input, message] :
       std::map<fs::path, std::string>{{copy, "are the same part"},
                                       {text, "MCAP magic number"},
                                       {directory.get_path() / "absent", "no such file"},
                                       {directory.get_path() / "on-air", "has no *.mcap"},
                                       {directory.get_path() / "on-air/other", "a part of other"}}) {
    options.inputs = {part, input};
    EXPECT_THAT([&] { merge_take(options); }, ThrowsMessage<InputError>(HasSubstr(message)));
    EXPECT_FALSE(exists(options.output_file));
  }
  EXPECT_THAT([&] { merge_take({.inputs = {part}, .output_file = part}); },
              ThrowsMessage<InputError>(HasSubstr("exists")));
  EXPECT_EQ(read_file(part, 1 << 20), read_file(copy, 1 << 20));
}

}  // namespace
}  // namespace viewcast::takes
