#include "tools/capture/playlist.h"

#include <gmock/gmock.h>

#include "tools/capture/playback_cursor.h"

namespace viewcast::capture {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::SizeIs;

constexpr std::nullopt_t kNone = std::nullopt;

TEST(PlaylistTest, AnImageThatOneCameraLacksDoesNotShiftItsOthers) {
  EXPECT_THAT(build_playlists({{{0, 1, 2, 3, 4, 5, 6}}, {}, {{1, 2, 4, 5}}}),
              ElementsAre(Playlist{0, 1, 2, 3, 4, 5, 6}, Playlist{}, Playlist{kNone, 0, 1, kNone, 2, 3, kNone}));
}

TEST(PlaylistTest, NumbersThatNoCameraHasAreSkipped) {
  EXPECT_THAT(build_playlists({{{9, 10, 11, 100}}}), ElementsAre(Playlist{0, 1, 2, 3}));
  EXPECT_THAT(build_playlists({{{7}}}), ElementsAre(Playlist{0}));
}

TEST(PlaylistTest, NearTimestampsShareAPosition) {
  EXPECT_THAT(build_playlists({{{5.000, 5.034, 5.066, 5.101, 5.133}}, {{5.016, 5.050, 5.117, 5.150}}}),
              ElementsAre(Playlist{0, 1, 2, 3, 4}, Playlist{0, 1, kNone, 2, 3}));
}

TEST(PlaylistTest, CamerasAtEvenlySpreadPhasesLoseNoPosition) {
  std::vector<ImageSeries> series(8);
  for (int index = 0; index < 800; ++index) series[index % 8].numbers.push_back(index / 240.0);
  EXPECT_THAT(build_playlists(series), Each(SizeIs(100)));
}

TEST(PlaylistTest, UnrelatedNumbersStartTogether) {
  const ImageSeries first{{0, 1, 2}};
  for (const ImageSeries& second : {ImageSeries{{500, 501, 502}}, ImageSeries{{0, 33, 67}}, ImageSeries{{1, 2, 3}, 30}})
    EXPECT_THAT(build_playlists({first, second}), Each(Playlist{0, 1, 2}));
}

TEST(PlaybackCursorTest, CountsTheImagesOfMissedTicksUpToTheEnd) {
  const DirectorySource source;
  PlaybackCursor cursor(source, 8);
  EXPECT_THAT(cursor.advance_to_tick(100ms, 10), FieldsAre(1, 1));
  EXPECT_THAT(cursor.advance_to_tick(199ms, 10), FieldsAre(2, 0));
  EXPECT_THAT(cursor.advance_to_tick(500ms, 10), FieldsAre(5, 2));
  EXPECT_THAT(cursor.advance_to_tick(2s, 10), FieldsAre(kNone, 2));
}

TEST(PlaybackCursorTest, AnotherFrameRateDropsNothingByItself) {
  const DirectorySource fast_source{.frames_per_second = 30, .is_looped = true};
  PlaybackCursor fast_cursor(fast_source, 5);
  EXPECT_THAT(fast_cursor.advance_to_tick(0ms, 10), FieldsAre(0, 0));
  EXPECT_THAT(fast_cursor.advance_to_tick(100ms, 10), FieldsAre(3, 0));
  EXPECT_THAT(fast_cursor.advance_to_tick(300ms, 10), FieldsAre(4, 1));

  const DirectorySource slow_source{.frames_per_second = 2};
  PlaybackCursor slow_cursor(slow_source, 5);
  EXPECT_THAT(slow_cursor.advance_to_tick(0ms, 10), FieldsAre(0, 0));
  EXPECT_THAT(slow_cursor.advance_to_tick(500ms, 10), FieldsAre(1, 0));
}

}  // namespace
}  // namespace viewcast::capture
