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
       {"", "/osc/address", "[]", "{}", R"({"take":7})", R"({"take":"../up"})", R"({"take":"a","version":{}})"})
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

TEST(TakeCueTest, OnlyACommandOrStatusOnAControlTrackIsATakeMessage) {
  const std::string text = format_take_cue(std::nullopt);
  const ByteVector payload(text.begin(), text.end());
  for (const char* name : {"cues", "take", "page-take", "recorder"})
    EXPECT_TRUE(is_take_message(name, payload)) << name;
  EXPECT_FALSE(is_take_message("slate", payload));
  EXPECT_FALSE(is_take_message("cues", ByteVector{'/', 'g', 'o', 0}));
}

}  // namespace
}  // namespace viewcast::takes
