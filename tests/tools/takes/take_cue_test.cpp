#include "tools/takes/take_cue.h"

#include <gmock/gmock.h>

#include "core/base/error.h"

namespace viewcast::takes {
namespace {

TakeMessage parse_text(std::string_view text) {
  return parse_take_message({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
}

TEST(TakeCueTest, ANameIsTheTimeAndTheLabel) {
  EXPECT_THAT(make_take_name("act 2"), testing::MatchesRegex("[0-9]{8}-[0-9]{6}-act-2"));
  EXPECT_THROW(make_take_name("../up"), InputError);
  EXPECT_EQ(make_take_name("\u00c9t\u00e9: Anna's solo (2)").substr(15), "-Ete-Anna-s-solo-2");
  EXPECT_EQ(make_take_name("\u821e\xC3").size(), 15);
  EXPECT_EQ(make_take_name(std::string(480, 'a')).size(), 63);
}

TEST(TakeCueTest, OnlyAValidNameOrNullIsACue) {
  EXPECT_EQ(parse_text(format_take_cue("run")).cue.value().take_name, "run");
  EXPECT_EQ(parse_text(format_take_cue(std::nullopt)).cue.value().take_name, std::nullopt);
  for (const char* text :
       {"", "/osc/address", "[]", "{}", R"({"take":7})", R"({"take":"../up"})", R"({"take":"a","age_us":-1})"})
    EXPECT_FALSE(parse_text(text).cue) << text;
}

TEST(TakeCueTest, TheLargestStatusFitsAMessageAndLosesItsControlCharacters) {
  const std::string text =
      format_take_message({.status = PartStatus{.phase = PartPhase::kFailed,
                                                .summary = std::string(9000, '"'),
                                                .problem = "\x1b[2J\xff",
                                                .site_names = std::vector(1000, std::string(63, 'a'))}});
  EXPECT_LE(text.size(), 8192);
  EXPECT_EQ(parse_text(text).status.value().problem, "?[2J?");
}

TEST(CueRegisterTest, ARestartedRecorderFollowsAnotherAndALateCueChangesNothing) {
  CueRegister running;
  CueRegister restarted;
  EXPECT_FALSE(restarted.make_cue(TimePoint(100s)));
  running.merge_cue(TimePoint(10s), {.take_name = "run"});
  restarted.merge_cue(TimePoint(500s), running.make_cue(TimePoint(30s)).value());
  EXPECT_EQ(restarted.get_take_name(), "run");
  EXPECT_EQ(restarted.get_cue_time(), TimePoint(480s));
  restarted.merge_cue(TimePoint(479s), {});
  EXPECT_EQ(restarted.get_take_name(), "run");
}

TEST(CueRegisterTest, ARepeatedStartWithATimeErrorDoesNotUndoAnImmediateStop) {
  CueRegister cues;
  cues.merge_cue(TimePoint(10s), {.take_name = "run"});
  cues.merge_cue(TimePoint(10'010ms), {});
  cues.merge_cue(TimePoint(11s), {.take_name = "run", .age = 900ms});
  EXPECT_EQ(cues.get_take_name(), std::nullopt);
}

}  // namespace
}  // namespace viewcast::takes
