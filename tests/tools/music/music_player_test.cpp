#include "tools/music/music_player.h"

#include <gmock/gmock.h>
#include <sndfile.h>

#include <fstream>

#include "core/base/error.h"
#include "support/temporary_directory.h"
#include "tools/audio/opus_codec.h"

namespace viewcast::music {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr int64_t kSecond = audio::kSamplesPerSecond;
constexpr int16_t kLevel = 20'000;  // Of every sample of a piece. Clicks are quieter.

class MusicPlayerTest : public testing::Test {
 protected:
  std::filesystem::path write_piece(const std::string& name, int format = SF_FORMAT_WAV | SF_FORMAT_PCM_16,
                                    int sample_rate = kSecond, int channel_count = 2) {
    SF_INFO info{.samplerate = sample_rate, .channels = channel_count, .format = format};
    const std::filesystem::path path = directory_.get_path() / name;
    SNDFILE* file = sf_open(path.c_str(), SFM_WRITE, &info);
    const std::vector<int16_t> samples(static_cast<size_t>(sample_rate) * channel_count, kLevel);
    for (int second = 0; second < 4; ++second) sf_write_short(file, samples.data(), std::ssize(samples));
    sf_close(file);
    return path;
  }

  void send_command(MusicPlayer& player, const std::string& name, const std::vector<osc::Argument>& arguments = {},
                    std::optional<Duration> space_time = std::nullopt) {
    player.add_request({.command = parse_command({.bytes = osc::encode_message("/viewcast/music/" + name, arguments)}),
                        .space_time = space_time,
                        .on_result = [this](const std::string& error) { results_.push_back(error); }});
  }

  void wait_for_results(MusicPlayer& player, size_t result_count) {
    while (results_.size() < result_count) player.render_block(0s, 1);
  }

  TemporaryDirectory directory_;
  std::vector<std::string> results_;
};

// The milliseconds at which a sound follows at least 1 ms of silence.
std::vector<int64_t> list_onsets(const std::vector<int16_t>& samples) {
  std::vector<int64_t> onsets;
  int64_t last_index = -kSecond;
  for (int64_t index = 0; index < std::ssize(samples) / 2; ++index) {
    if (samples[2 * index] == 0) continue;
    if (index - std::exchange(last_index, index) > kSecond / 1000) onsets.push_back(index * 1000 / kSecond);
  }
  return onsets;
}

TEST_F(MusicPlayerTest, StartsAndPausesAtTheSamplesOfTheStatedTimes) {
  MusicPlayer player({write_piece("duet.wav")});
  send_command(player, "pause", {}, 10s + 750ms);
  send_command(player, "play", {}, 10s + 125ms);
  const std::vector<int16_t> samples = player.render_block(10s, kSecond);
  EXPECT_EQ(std::ranges::find(samples, kLevel) - samples.begin(), 2 * kSecond / 8);
  EXPECT_EQ(std::ranges::count(samples, kLevel), 2 * kSecond * 5 / 8);
  EXPECT_EQ(player.get_status()["position_s"], 0.625);
}

TEST_F(MusicPlayerTest, EntersWhereTheMusicWouldBeIfTheStatedTimeHasPassed) {
  MusicPlayer player({write_piece("duet.wav")});
  send_command(player, "play", {}, 9s);
  player.render_block(10s, kSecond);
  EXPECT_EQ(player.get_status()["position_s"], 2);
  send_command(player, "play", {}, 9s);
  player.render_block(11s, kSecond);
  EXPECT_EQ(player.get_status()["position_s"], 3);
}

TEST_F(MusicPlayerTest, CountsInOnTheBeatsOfThePieceWhereverItEnters) {
  MusicPlayer player({write_piece("duet.wav")});
  send_command(player, "tempo", {120.0, 3.0, "0,25"});
  send_command(player, "seek", {"0:01"});
  send_command(player, "count_in");
  const std::vector<int16_t> samples = player.render_block(0s, 2 * kSecond);
  // The beats before 1 s are at -0.25, 0.25 and 0.75 s.
  EXPECT_THAT(list_onsets(samples), ElementsAre(0, 500, 1000, 1250));
  EXPECT_EQ(samples.back(), kLevel);
  EXPECT_EQ(player.get_status()["position_s"], 1.75);
}

TEST_F(MusicPlayerTest, APauseInTheCountInReturnsToTheEntryAndTheEndRewinds) {
  MusicPlayer player({write_piece("duet.wav")});
  send_command(player, "seek", {3.0});
  send_command(player, "count_in", {2.0});
  EXPECT_THAT(list_onsets(player.render_block(0s, kSecond * 3 / 2)), ElementsAre(0, 1000));
  send_command(player, "pause");
  send_command(player, "play");
  EXPECT_EQ(std::ranges::count(player.render_block(0s, 2 * kSecond), kLevel), 2 * kSecond);
  EXPECT_EQ(player.describe_state(), "duet.wav: paused at 0:00.0 of 0:04.0");
}

TEST_F(MusicPlayerTest, CancelDiscardsScheduledCommandsAndAReleasedButtonDoesNothing) {
  MusicPlayer player({write_piece("duet.wav")});
  send_command(player, "play", {}, 100ms);
  send_command(player, "cancel");
  send_command(player, "play", {0.0});
  EXPECT_THAT(list_onsets(player.render_block(0s, kSecond)), ElementsAre());
}

TEST_F(MusicPlayerTest, ATimedCancelDiscardsOnlyTheCommandsThatCameBeforeIt) {
  MusicPlayer player({write_piece("duet.wav")});
  send_command(player, "pause", {}, 500ms);
  send_command(player, "cancel", {}, 100ms);
  send_command(player, "play", {}, 250ms);
  player.render_block(0s, kSecond);
  EXPECT_EQ(player.get_status()["position_s"], 0.75);
}

TEST_F(MusicPlayerTest, AButtonCountsInOneBarAndTheString1OneBeat) {
  for (const auto& [argument, position_s] : {std::pair<osc::Argument, double>(1.0, -4), {"1", -1}, {2.0, -2}}) {
    MusicPlayer player({write_piece("duet.wav")});
    send_command(player, "count_in", {argument});
    send_command(player, "count_in", {0.0});
    player.render_block(0s, 1);
    EXPECT_EQ(player.get_status()["position_s"], position_s);
    EXPECT_THROW(send_command(player, "count_in", {"0"}), InputError);
  }
}

TEST_F(MusicPlayerTest, PauseAndCancelDoNotWaitForALoad) {
  write_piece("short.wav");
  write_piece("long.wav");
  std::promise<void> load_end;
  MusicPlayer player({directory_.get_path()}, [&](const std::filesystem::path& path) {
    if (path.filename() == "long.wav") load_end.get_future().wait();
    return load_piece(path);
  });
  send_command(player, "load", {"short"});
  wait_for_results(player, 1);
  send_command(player, "play");
  send_command(player, "pause", {}, 250ms);
  send_command(player, "play", {}, 750ms);
  send_command(player, "cancel", {}, 500ms);
  send_command(player, "load", {"long"});
  send_command(player, "play");
  EXPECT_EQ(std::ranges::count(player.render_block(0s, kSecond), kLevel), 2 * kSecond / 4);
  EXPECT_EQ(results_.size(), 4);
  load_end.set_value();
  wait_for_results(player, 6);
  EXPECT_EQ(results_, std::vector<std::string>(6));
  EXPECT_EQ(player.describe_state(), "long.wav: paused at 0:00.0 of 0:04.0");
}

TEST_F(MusicPlayerTest, APieceThatDoesNotFitTheMemoryIsRefused) {
  write_piece("short.wav");
  write_piece("long.wav");
  MusicPlayer player({directory_.get_path()}, [](const std::filesystem::path& path) {
    if (path.filename() == "long.wav") throw std::bad_alloc();
    return load_piece(path);
  });
  send_command(player, "load", {"short"});
  send_command(player, "load", {"long"});
  wait_for_results(player, 2);
  EXPECT_THAT(results_, ElementsAre("", HasSubstr("does not fit the memory")));
  EXPECT_EQ(player.get_status()["piece"], "short.wav");
}

TEST_F(MusicPlayerTest, ANumberNeverSelectsAnotherPieceThanTheListedOne) {
  for (int number = 1; number <= 10; ++number) write_piece(std::to_string(number) + ".wav");
  MusicPlayer player({directory_.get_path()});
  send_command(player, "load", {"10"});
  wait_for_results(player, 1);
  EXPECT_EQ(player.get_status()["piece"], "10.wav");
  EXPECT_EQ(player.get_status()["piece_number"], 10);
  write_piece("0.wav");
  send_command(player, "load", {"2"});
  send_command(player, "load", {"2.wav"});
  wait_for_results(player, 3);
  EXPECT_THAT(results_, ElementsAre("", HasSubstr("the number of \"1.wav\" and the name of \"2.wav\""), ""));
}

TEST_F(MusicPlayerTest, ARestoredPlayerContinuesWhereTheMusicWouldBe) {
  write_piece("duet.wav");
  write_piece("solo.wav");
  MusicPlayer player({directory_.get_path()});
  send_command(player, "load", {"solo"});
  send_command(player, "tempo", {60.0, 3.0});
  wait_for_results(player, 2);
  send_command(player, "count_in", {2.0});
  send_command(player, "pause", {}, 15s);
  player.render_block(10s, kSecond);
  const nlohmann::json snapshot = player.make_snapshot(11s);
  const auto restore_player = [&](Duration space_time) {
    MusicPlayer restored({directory_.get_path()});
    restored.restore_snapshot(snapshot, space_time, [](const std::string& error) { EXPECT_EQ(error, ""); });
    return restored.describe_state();
  };
  EXPECT_THAT(restore_player(11s + 500ms), HasSubstr("solo.wav: counting in"));
  EXPECT_THAT(restore_player(13s), HasSubstr("solo.wav: playing at 0:01.0 of 0:04.0, 60 beats a minute, 3 a bar; sch"));
  EXPECT_THAT(restore_player(1000h), HasSubstr("solo.wav: paused at 0:03.0"));
  remove(directory_.get_path() / "solo.wav");
  MusicPlayer restored({directory_.get_path()});
  results_.clear();
  restored.restore_snapshot(snapshot, 13s, [&](const std::string& error) { results_.push_back(error); });
  EXPECT_THAT(results_, ElementsAre(HasSubstr("is no longer a piece; 1 commands")));
  EXPECT_EQ(restored.describe_state(), "duet.wav: paused at 0:00.0 of 0:04.0");
}

TEST_F(MusicPlayerTest, ARestoredPlayerFindsItsPieceUnderAnotherSpellingOfTheDirectory) {
  write_piece("duet.wav");
  write_piece("solo.wav");
  MusicPlayer player({directory_.get_path()});
  send_command(player, "load", {"solo"});
  send_command(player, "tempo", {60.0});
  wait_for_results(player, 2);
  MusicPlayer restored({directory_.get_path() / "."});
  restored.restore_snapshot(player.make_snapshot(0s), 0s, [](const std::string& error) { FAIL() << error; });
  EXPECT_EQ(restored.describe_state(), player.describe_state());
}

TEST_F(MusicPlayerTest, CommandsThatWaitedForALoadApplyAtTheirOwnTimes) {
  MusicPlayer player({write_piece("duet.wav")});
  send_command(player, "load", {"duet"}, 1s);
  send_command(player, "play", {}, 1s);
  send_command(player, "pause", {}, 2500ms);
  while (results_.size() < 3) player.render_block(60s, 1);
  EXPECT_EQ(player.describe_state(), "duet.wav: paused at 0:01.5 of 0:04.0");
}

TEST_F(MusicPlayerTest, ATimedLoadIsDecodedAheadSoThatItsPieceStartsWhole) {
  write_piece("duet.wav");
  write_piece("solo.wav");
  MusicPlayer player({directory_.get_path()});
  send_command(player, "load", {"solo"}, 10s);
  send_command(player, "play", {}, 10s);
  const auto get_attempt_count = [&] { return player.make_snapshot(0s)["requests"][0]["load_attempt_count"]; };
  player.render_block(0s, 1);
  ASSERT_EQ(get_attempt_count(), 1);
  while (get_attempt_count() == 1) player.render_block(0s, 1);
  EXPECT_EQ(player.get_status()["piece"], "");
  EXPECT_EQ(std::ranges::count(player.render_block(10s, kSecond), kLevel), 2 * kSecond);
}

// A known issue: expect the piece to be heard from 0.3 s on once it is fixed.
TEST_F(MusicPlayerTest, ExpectedFailureALoadThatEndsAfterItsTimeSkipsTheOpening) {
  write_piece("duet.wav");
  write_piece("solo.wav");
  std::promise<void> load_end;
  MusicPlayer player({directory_.get_path()}, [&](const std::filesystem::path& path) {
    load_end.get_future().wait();
    return load_piece(path);
  });
  send_command(player, "load", {"solo"}, 300ms);
  send_command(player, "play", {}, 300ms);
  EXPECT_EQ(std::ranges::count(player.render_block(0s, kSecond), kLevel), 0);
  load_end.set_value();
  while (results_.size() < 2) player.render_block(1s, 1);
  EXPECT_EQ(player.describe_state(), "solo.wav: playing at 0:00.7 of 0:04.0");
}

TEST_F(MusicPlayerTest, ALoadDoesNotWaitForTheDecodingOfACancelledOne) {
  write_piece("short.wav");
  write_piece("long.wav");
  std::promise<void> load_end;
  MusicPlayer player({directory_.get_path()}, [&](const std::filesystem::path& path) {
    if (path.filename() == "long.wav") load_end.get_future().wait();
    return load_piece(path);
  });
  send_command(player, "load", {"long"}, 30s);
  player.render_block(0s, 1);
  send_command(player, "cancel");
  send_command(player, "load", {"short"});
  wait_for_results(player, 2);
  EXPECT_EQ(player.get_status()["piece"], "short.wav");
  load_end.set_value();
}

TEST_F(MusicPlayerTest, AnErrorStaysUntilAStatusHasCarriedIt) {
  MusicPlayer player({write_piece("duet.wav")});
  send_command(player, "load", {"solo"});
  send_command(player, "play");
  wait_for_results(player, 2);
  EXPECT_THAT(player.get_status()["error"].get<std::string>(), HasSubstr("no piece has"));
  player.record_sent_status();
  send_command(player, "pause");
  wait_for_results(player, 3);
  EXPECT_EQ(player.get_status()["error"], "");
}

TEST_F(MusicPlayerTest, ALoadIsRefusedOnceTwoPlayersHaveEndedDuringIt) {
  write_piece("duet.wav");
  write_piece("solo.wav");
  nlohmann::json snapshot;
  for (int index = 0; index < 3; ++index) {
    std::promise<void> load_end;
    MusicPlayer player({directory_.get_path()}, [&](const std::filesystem::path& path) {
      load_end.get_future().wait();
      return load_piece(path);
    });
    if (index == 0) {
      send_command(player, "load", {"solo"}, 10s);
    } else {
      player.restore_snapshot(snapshot, 11s, [&](const std::string& error) { results_.push_back(error); });
    }
    const uint64_t revision = player.get_revision();
    player.render_block(11s, 1);
    EXPECT_GT(player.get_revision(), revision) << "the attempt must be stored";
    EXPECT_EQ(results_.size(), index / 2);
    snapshot = player.make_snapshot(11s);
    load_end.set_value();
  }
  EXPECT_THAT(results_, ElementsAre(HasSubstr("has ended 2 times")));
  EXPECT_TRUE(snapshot["requests"].empty());
}

TEST_F(MusicPlayerTest, ARefusedCommandKeepsThePieceItsTempoAndItsPosition) {
  write_piece("Pas de deux é.WAV");
  std::ofstream(directory_.get_path() / "notes.mp3") << "not audio";
  MusicPlayer player({directory_.get_path()});
  send_command(player, "play");
  send_command(player, "load", {"pas de deux é"});
  send_command(player, "tempo", {90.0});
  send_command(player, "seek", {1.5});
  send_command(player, "load", {"notes"});
  send_command(player, "load", {"../other.wav"});
  send_command(player, "seek", {4.0});
  wait_for_results(player, 7);
  EXPECT_THAT(results_, ElementsAre("no piece is loaded", "", "", "", HasSubstr("cannot load \"notes.mp3\""),
                                    HasSubstr("the player has 2"), HasSubstr("the piece's end, 0:04.0")));
  EXPECT_EQ(player.describe_state(), "Pas de deux é.WAV: paused at 0:01.5 of 0:04.0, 90 beats a minute, 4 a bar");
  send_command(player, "load", {1.0});
  wait_for_results(player, 8);
  EXPECT_EQ(player.get_status()["beats_per_minute"], 90);
}

TEST_F(MusicPlayerTest, DistinguishesEqualNamesByTheirDirectories) {
  const std::filesystem::path& root = directory_.get_path();
  for (const std::string name : {"Act 1", "Act 2", "Old"}) {
    create_directory(root / name);
    write_piece(name + "/01.wav");
  }
  write_piece("Act 2/finale.wav");
  MusicPlayer player({root / "Act 1", root / "Act 2/"});
  EXPECT_EQ(player.describe_pieces(), "\n   1 Act 1/01.wav\n   2 Act 2/01.wav\n   3 finale.wav");
  send_command(player, "load", {"../act 1/01"});
  send_command(player, "tempo", {90.0});
  send_command(player, "load", {player.get_status(1)["listed_piece"]["name"].get<std::string>()});
  send_command(player, "load", {"01.wav"});
  send_command(player, "load", {"Old/finale.wav"});
  wait_for_results(player, 5);
  EXPECT_THAT(results_, ElementsAre("", "", "", HasSubstr("pieces 1 and 2 are both named"), HasSubstr("no piece has")));
  EXPECT_EQ(player.get_status()["piece_number"], 2);
  EXPECT_FALSE(player.get_status().contains("beats_per_minute"));
}

TEST_F(MusicPlayerTest, FindsANameInAnyLetterCaseAndNormalizationForm) {
  write_piece("E\u0301te\u0301.wav");
  write_piece("No\xebl.wav");  // Latin-1, which the status has as a replacement character.
  MusicPlayer player({directory_.get_path()});
  for (const char* selector : {"\u00c9t\u00e9.wav", "\u00e9t\u00e9", "No\ufffdl.wav", "Ete", ""})
    send_command(player, "load", {selector});
  wait_for_results(player, 5);
  EXPECT_THAT(results_, ElementsAre("", "", "", HasSubstr("no piece has"), HasSubstr("no piece has")));
}

TEST_F(MusicPlayerTest, MalformedCommandsNameTheirCause) {
  MusicPlayer player({directory_.get_path()});
  const std::vector<std::tuple<std::string, std::vector<osc::Argument>, std::string>> cases{
      {"stop", {}, "expected one of load, play"},
      {"seek", {}, "an argument is missing"},
      {"seek", {"1:75"}, "expected seconds or MINUTES:SECONDS"},
      {"seek", {"1 2"}, "expected seconds or MINUTES:SECONDS"},
      {"seek", {NAN}, "the position is \"nan\""},
      {"seek", {-1.0}, "the position is \"-1\""},
      {"tempo", {0.0}, "from 30 to 400"},
      {"tempo", {120.0, 2.5}, "expected a whole number"},
      {"count_in", {1000.0}, "from 1 to 32"},
      {"play", {"duet"}, "expected none"},
      {"play", {1.0, 1.0}, "expected at most 1"},
  };
  for (const auto& [name, arguments, cause] : cases)
    EXPECT_THAT([&] { send_command(player, name, arguments); }, ThrowsMessage<InputError>(HasSubstr(cause)));
}

TEST_F(MusicPlayerTest, LoadsEveryRateAndSampleFormatAtItsDurationAndLevel) {
  for (const auto& [format, sample_rate, channel_count] : {std::tuple(SF_FORMAT_WAV | SF_FORMAT_PCM_16, 8000, 1),
                                                           {SF_FORMAT_AIFF | SF_FORMAT_PCM_24, 44'100, 2},
                                                           {SF_FORMAT_FLAC | SF_FORMAT_PCM_24, 192'000, 1}}) {
    const Piece piece = load_piece(write_piece("piece", format, sample_rate, channel_count));
    ASSERT_EQ(piece.count_samples(), 4 * kSecond) << sample_rate;
    EXPECT_NEAR(piece.samples[kSecond], kLevel, 2);
    EXPECT_NEAR(piece.samples[kSecond + 1], kLevel, 2);
  }
}

TEST_F(MusicPlayerTest, RefusesSurroundSoundAndATruncatedFile) {
  EXPECT_THAT([&] { load_piece(write_piece("surround.wav", SF_FORMAT_WAV | SF_FORMAT_PCM_16, kSecond, 6)); },
              ThrowsMessage<InputError>(HasSubstr("it has 6 channels; convert it")));
  const std::filesystem::path path = write_piece("half.flac", SF_FORMAT_FLAC | SF_FORMAT_PCM_16);
  resize_file(path, file_size(path) / 2);
  EXPECT_THAT([&] { load_piece(path); }, ThrowsMessage<InputError>(HasSubstr("it is damaged")));
}

}  // namespace
}  // namespace viewcast::music
