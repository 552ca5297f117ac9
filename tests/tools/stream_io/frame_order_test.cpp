#include <gtest/gtest.h>

#include "tools/stream_io/frame_backlog.h"
#include "tools/stream_io/stream_selector.h"

namespace viewcast {
namespace {

// Each letter is a frame, and a capital is a key frame. "-" is a skipped frame. Returns the frames that remain.
std::string pass_through_backlog(std::string_view letters) {
  FrameBacklog backlog;
  for (const uint8_t letter : letters) {
    if (letter == '-') {
      backlog.skip_frame();
    } else {
      backlog.add_frame({{letter}, letter < 'a'});
    }
  }
  std::string remaining;
  while (const auto frame = backlog.take_frame()) remaining += static_cast<char>(frame->payload[0]);
  EXPECT_EQ(backlog.get_dropped_frame_count(), letters.size() - remaining.size());
  return remaining;
}

TEST(FrameBacklogTest, AFileLosesNothingAfterItsFirstKeyframe) {
  EXPECT_EQ(pass_through_backlog("aBcdEf"), "BcdEf");
}

TEST(FrameBacklogTest, ASkippedFrameDropsItsDependents) {
  EXPECT_EQ(pass_through_backlog("Ab-cDe"), "AbDe");
}

TEST(StreamSelectorTest, ChangesStreamsAndResumesAfterAGapOnlyAtKeyframes) {
  StreamSelector selector;
  const auto select_stream = [&](const std::vector<viewcast_frame>& frames) -> std::string {
    const viewcast_frame* frame = selector.select_frame(frames);
    return frame != nullptr ? frame->stream : "none";
  };
  EXPECT_EQ(select_stream({{.stream = "a/0", .sequence = 1}}), "none");
  EXPECT_EQ(select_stream({{.stream = "a/0", .sequence = 2, .is_keyframe = true}}), "a/0");
  EXPECT_EQ(select_stream({{.stream = "b/0", .sequence = 3}, {.stream = "a/0", .sequence = 3}}), "a/0");
  EXPECT_EQ(select_stream({{.stream = "b/0", .sequence = 4, .is_keyframe = true}, {.stream = "a/0", .sequence = 4}}),
            "b/0");
  EXPECT_EQ(select_stream({{.stream = "b/0", .epoch = 1, .sequence = 5}}), "none");
  EXPECT_EQ(select_stream({{.stream = "b/0", .sequence = 6}}), "none");
}

TEST(StreamSelectorTest, StaysWithASlowerTopRankBetweenItsCaptures) {
  StreamSelector selector;
  const std::array ranking{"a/0", "a/1"};
  const std::array<viewcast_frame, 2> frames{
      {{.stream = "a/0", .is_keyframe = true}, {.stream = "a/1", .is_keyframe = true}}};
  selector.record_event({.type = VIEWCAST_EVENT_VIEW_SENT, .ranking = ranking.data(), .ranking_length = 2});
  EXPECT_EQ(selector.select_frame(frames), frames.data());
  for (const auto cause : {VIEWCAST_CAUSE_BETWEEN_CAPTURES, VIEWCAST_CAUSE_FRAME_MISSING, VIEWCAST_CAUSE_NO_FRAMES}) {
    const viewcast_refusal_detail detail{.cause = cause};
    selector.record_event({.type = VIEWCAST_EVENT_STREAM_STATUS, .stream = "a/0", .detail = &detail});
    EXPECT_EQ(selector.select_frame(std::span(frames).last(1)) != nullptr, cause == VIEWCAST_CAUSE_NO_FRAMES);
  }
}

TEST(StreamSelectorTest, StaysWithAnAbsentTopRankUntilItIsUndecodableOrUnranked) {
  const std::array ranking{"a/0", "b/0"};
  const std::array<viewcast_frame, 1> top_keyframe{{{.stream = "a/0", .is_keyframe = true}}};
  const std::array<viewcast_frame, 2> frames{
      {{.stream = "a/0", .sequence = 5}, {.stream = "b/0", .is_keyframe = true}}};
  for (const bool is_unranked : {false, true}) {
    StreamSelector selector;
    selector.record_event({.type = VIEWCAST_EVENT_VIEW_SENT, .ranking = ranking.data(), .ranking_length = 2});
    ASSERT_NE(selector.select_frame(top_keyframe), nullptr);
    EXPECT_EQ(selector.select_frame(std::span(frames).last(1)), nullptr);
    if (is_unranked)
      selector.record_event({.type = VIEWCAST_EVENT_VIEW_SENT, .ranking = &ranking[1], .ranking_length = 1});
    EXPECT_EQ(selector.select_frame(std::span(frames).last(is_unranked ? 1 : 2)), &frames[1]);
  }
}

TEST(FrameBacklogTest, AfterASkipAnUpperLayerWaitsForItsOwnKeyframe) {
  FrameBacklog backlog;
  const auto add_frame = [&](bool is_upper_keyframe) {
    backlog.add_frame({.is_keyframe = true, .upper_layers = {{{}, is_upper_keyframe}}});
  };
  add_frame(true);
  backlog.drop_frames();
  for (const bool is_upper_keyframe : {false, true}) add_frame(is_upper_keyframe);
  EXPECT_EQ(backlog.take_frame()->upper_layers.size(), 0);
  EXPECT_EQ(backlog.take_frame()->upper_layers.size(), 1);
  add_frame(false);
  EXPECT_EQ(backlog.take_frame()->upper_layers.size(), 1);
}

TEST(StreamSelectorTest, RanksByTheViewOfTheInstant) {
  const std::array ranking{"a/0", "b/0"};
  const std::array<viewcast_frame, 2> frames{
      {{.stream = "a/0", .is_keyframe = true}, {.stream = "b/0", .is_keyframe = true}}};
  StreamSelector selector;
  const auto is_selected = [&](uint64_t view_id, size_t index) {
    selector.record_event({.type = VIEWCAST_EVENT_INSTANT, .view_id = view_id});
    return selector.select_frame(std::span(frames).subspan(index, 1)) != nullptr;
  };
  selector.record_event(
      {.type = VIEWCAST_EVENT_VIEW_SENT, .view_id = 1, .ranking = ranking.data(), .ranking_length = 2});
  EXPECT_TRUE(is_selected(1, 0));
  selector.record_event({.type = VIEWCAST_EVENT_VIEW_SENT, .view_id = 2, .ranking = &ranking[1], .ranking_length = 1});
  EXPECT_FALSE(is_selected(1, 1));
  EXPECT_TRUE(is_selected(1, 0));
  EXPECT_TRUE(is_selected(2, 1));
}

TEST(StreamSelectorTest, TakesTheHighestLayerThatTheDecoderCanContinueWith) {
  StreamSelector selector;
  uint64_t sequence = 0;
  // A layer's size is its index.
  const auto select_layer = [&](bool is_keyframe, const std::vector<viewcast_layer>& upper_layers) {
    const viewcast_frame frame{.stream = "a/0",
                               .sequence = ++sequence,
                               .is_keyframe = is_keyframe,
                               .upper_layers = upper_layers.data(),
                               .upper_layer_count = upper_layers.size()};
    const auto selection = selector.select_layers({&frame, 1});
    return selection ? static_cast<int>(selection->layers.at(0).payload_size) : -1;
  };
  EXPECT_EQ(select_layer(true, {{nullptr, 1, false}}), 0);
  EXPECT_EQ(select_layer(false, {{nullptr, 1, true}}), 1);
  EXPECT_EQ(select_layer(true, {{nullptr, 1, false}}), 1);
  EXPECT_EQ(select_layer(false, {}), -1);
  EXPECT_EQ(select_layer(true, {}), 0);
}

}  // namespace
}  // namespace viewcast
