#include "lab/history/history_files.h"

#include <gmock/gmock.h>

#include <fstream>

#include "core/base/error.h"
#include "support/temporary_directory.h"

namespace viewcast::history {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class HistoryFilesTest : public testing::Test {
 protected:
  RunHistory read_viewer_text(const std::string& text) {
    prepare_run_directory(directory_.get_path());
    std::ofstream(get_viewer_path(directory_.get_path(), "v")) << text;
    return read_run_history(directory_.get_path());
  }

  const std::string line_ = R"({"event": "view_acked", "time_us": 5, "view_id": 1})";
  TemporaryDirectory directory_;
};

TEST_F(HistoryFilesTest, EveryEventSurvivesWritingAndReading) {
  const RunHistory history{
      .frames = {{"a/0", 5us, UINT64_MAX, 100, false},
                 {"a/0", 6us, 1, 2, true, {{3, 4, false}, {5, 6, true}}, 2us, true}},
      .viewers = {{"v.1",
                   {{-1us, ViewSent{1, {"a/0", "quote\"\n"}}},
                    {2us, ViewAcked{1}},
                    {3us, ViewRefused{1, "timeout"}},
                    {4us, StreamStatus{"a/0", true}},
                    {5us, StreamStatus{"a/0", false, "offline"}},
                    {5us, StreamStatus{"a/0", false, "unreachable", {"path_too_long", "a", "b", 310ms}}},
                    {6us, Instant{1, {{"a/0", 1, {3, 5}}}, {true, false, 40ms}}},
                    {6us, Instant{1, {{"a/0", 7}}}},
                    {7us, Stall{30ms}}}}}};
  write_run_history(directory_.get_path(), history);
  EXPECT_EQ(read_run_history(directory_.get_path()), history);
}

TEST_F(HistoryFilesTest, AnUnfinishedRunIsRefusedUntilItsHistoryIsWritten) {
  set_run_unfinished(directory_.get_path(), true);
  EXPECT_THAT([&] { read_viewer_text(line_); }, ThrowsMessage<InputError>(HasSubstr("interrupted")));
  write_run_history(directory_.get_path(), {});
  EXPECT_NO_THROW(read_viewer_text(line_));
}

TEST_F(HistoryFilesTest, AHistoryThatLostItsEndAfterTheRunIsRefused) {
  const std::filesystem::path& path = directory_.get_path();
  const auto verify_ends = [&] { verify_history_ends(path, read_run_history(path)); };
  for (const std::string& text : {line_, std::string()}) {
    write_run_history(path, {.viewers = {{"v", {{5us, ViewAcked{1}}, {6us, ViewAcked{2}}}}}});
    EXPECT_NO_THROW(verify_ends());
    std::ofstream(get_viewer_path(path, "v")) << text;
    EXPECT_THAT(verify_ends, ThrowsMessage<InputError>(HasSubstr("v.jsonl: the history is truncated")));
  }
}

TEST_F(HistoryFilesTest, AcceptsByteOrderMarkCarriageReturnsAndBlankLines) {
  EXPECT_EQ(read_viewer_text("\xEF\xBB\xBF" + line_ + "\r\n\r\n" + line_).viewers["v"].size(), 2);
}

TEST_F(HistoryFilesTest, IgnoresLastLineThatWasCutOff) {
  EXPECT_EQ(read_viewer_text(line_ + "\n" + line_.substr(0, 20)).viewers["v"].size(), 1);
}

TEST_F(HistoryFilesTest, RefusesLinesThatEndInACarriageReturnAlone) {
  EXPECT_THAT([&] { read_viewer_text(line_ + "\r" + line_ + "\r"); },
              ThrowsMessage<InputError>(HasSubstr("v.jsonl:1: not valid UTF-8 JSON")));
}

TEST_F(HistoryFilesTest, ErrorNamesFileLineFieldAndValue) {
  EXPECT_THAT([&] { read_viewer_text(line_ + "\n" + R"({"event": "stall", "time_us": "soon"})" + "\n"); },
              ThrowsMessage<InputError>(HasSubstr(R"(v.jsonl:2: field "time_us" is "soon")")));
}

TEST_F(HistoryFilesTest, RefusesOversizedAndDeeplyNestedLines) {
  EXPECT_THAT([&] { read_viewer_text(std::string(2 << 20, ' ') + "\n"); },
              ThrowsMessage<InputError>(HasSubstr("at most")));
  EXPECT_THAT([&] { read_viewer_text(std::string(100'000, '[') + "\n"); },
              ThrowsMessage<InputError>(HasSubstr("nested")));
}

TEST(HistoryLineTest, LongDigestsThatDifferInEitherHalfStayDistinct) {
  const auto parse_digest = [](const std::string& digest) {
    return parse_camera_line(R"({"event":"frame","stream":"a/0","capture_us":0,"size":1,"keyframe":true,"digest":")" +
                             digest + "\"}")
        .digest;
  };
  const std::string half(16, 'a');
  EXPECT_NE(parse_digest(half + half), parse_digest(half + "aaaaaaaaaaaaaaab"));
  EXPECT_NE(parse_digest(half + half), parse_digest("baaaaaaaaaaaaaaa" + half));
}

}  // namespace
}  // namespace viewcast::history
