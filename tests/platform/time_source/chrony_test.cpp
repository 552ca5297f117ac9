// The reader against a real chronyd that does not control the clock, whose only source is a mock on loopback.
#include <gmock/gmock.h>
#include <pwd.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cmath>
#include <csignal>
#include <thread>

#include "core/clock/clock_mesh.h"
#include "platform/runtime/process_clock.h"
#include "platform/runtime/udp_host.h"
#include "platform/time_source/chrony_protocol.h"
#include "platform/time_source/time_source.h"
#include "support/temporary_directory.h"

namespace viewcast {
namespace {

using testing::HasSubstr;

const char* const kChronydPath =
    std::getenv("VIEWCAST_CHRONYD") != nullptr ? std::getenv("VIEWCAST_CHRONYD") : "/usr/sbin/chronyd";
const UdpHostConfig kLoopback{.listen_address = SocketAddress::from_ipv4(0x7F000001, 0)};

// A stratum 1 NTP server whose time is the wall clock plus `offset`.
class MockNtpServer final : public Endpoint {
 public:
  ~MockNtpServer() override {
    host_.request_stop();
    thread_.join();
  }

  void receive_datagram(TimePoint /*now*/, const SocketAddress& source, MutableByteSpan request) override {
    if (!is_answering || request.size() < 48) return;
    constexpr Duration kUnixEpoch = 2'208'988'800s;
    const Duration time = sample_wall_clock().value + offset.load() + kUnixEpoch;
    const uint64_t timestamp =
        (static_cast<uint64_t>(time / 1s) << 32) + ((static_cast<uint64_t>((time % 1s).count()) << 32) / 1'000'000);
    // Version 4, server mode, stratum 1, a precision of 1 us, and a root dispersion of 1 ms.
    std::array<uint8_t, 48> reply{0x24, 1, request[2], 0xEC, 0, 0, 0, 0, 0, 0, 0, 66, 'G', 'P', 'S'};
    for (size_t index = 0; index < 8; ++index) {
      reply.at(16 + index) = reply.at(32 + index) = reply.at(40 + index) =
          static_cast<uint8_t>(timestamp >> (56 - (8 * index)));
      reply.at(24 + index) = request[40 + index];
    }
    std::ranges::copy(reply, host_.allocate_datagram(source, reply.size()).begin());
  }
  TimePoint advance(TimePoint /*now*/) override { return kNever; }
  [[nodiscard]] uint16_t get_port() const { return host_.get_local_address().port; }

  std::atomic<bool> is_answering = true;
  std::atomic<Duration> offset{};

 private:
  UdpHost host_{kLoopback};
  std::thread thread_{[this] { host_.run_endpoint(*this); }};
};

class ChronyTest : public testing::Test {
 protected:
  ~ChronyTest() override { stop_chronyd(); }

  // Installing chrony replaces a machine's time daemon, so only CI requires it. `./run test` unpacks a copy.
  void SetUp() override {
    if (std::filesystem::exists(kChronydPath)) return;
    ASSERT_STRNE(std::getenv("CI"), "true") << kChronydPath << " is missing";
    GTEST_SKIP() << kChronydPath << " is missing; it is in the Debian package chrony";
  }

  // Directives on the command line replace the machine's configuration file.
  void start_chronyd(const std::string& directive = "minsources 1") {
    std::vector<std::string> words{kChronydPath,
                                   "-x",
                                   "-d",
                                   "-4",
                                   "-U",
                                   "-u",
                                   getpwuid(getuid())->pw_name,
                                   "-t",
                                   "300",
                                   "port 0",
                                   "bindcmdaddress /",
                                   "bindcmdaddress 127.0.0.1",
                                   "cmdport " + std::to_string(address_.port),
                                   "pidfile " + (directory_.get_path() / "chronyd.pid").string(),
                                   "server 127.0.0.1 minpoll -4 maxpoll -4 port " + std::to_string(server_.get_port()),
                                   directive};
    std::vector<char*> arguments(words.size() + 1);
    std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
    ASSERT_EQ(posix_spawn(&process_id_, arguments[0], nullptr, nullptr, arguments.data(), environ), 0);
  }

  void stop_chronyd() {
    if (process_id_ <= 0) return;
    kill(process_id_, SIGKILL);
    waitpid(std::exchange(process_id_, 0), nullptr, 0);
  }

  // Passes each reading to the tracker.
  bool read_until(const std::function<bool()>& is_done) {
    for (const TimePoint end_time = read_process_clock() + 60s; read_process_clock() < end_time;) {
      result_ = source_.take_reading();
      if (result_.reading) tracker_.record_reading(*result_.reading);
      if (is_done()) return true;
      std::this_thread::sleep_for(50ms);
    }
    return false;
  }

  // Whether the last reading is tight, and contains the wall clock plus `offset`.
  [[nodiscard]] bool has_offset(Duration offset) const {
    const auto& reading = result_.reading;
    return reading && reading->error < 10ms &&
           std::chrono::abs(reading->get_offset() - sample_wall_clock().get_offset() - offset) <= reading->error;
  }

  bool read_until_settled(Duration offset) {
    int count = 0;
    return read_until([&] { return (count = has_offset(offset) ? count + 1 : 0) == 12; });
  }

  [[nodiscard]] TimeReference get_reference() const { return tracker_.get_reference(read_process_clock()); }

  TemporaryDirectory directory_;
  MockNtpServer server_;
  SocketAddress address_ = UdpHost(kLoopback).get_local_address();
  TimeSource source_{{.chrony_address = address_}};
  pid_t process_id_ = 0;
  TimeSourceResult result_;
  ReferenceTracker tracker_;
};

TEST_F(ChronyTest, GivesNoReadingUntilItIsSynchronizedAndThenTheSourcesTime) {
  server_.is_answering = false;
  server_.offset = 300ms;
  start_chronyd();
  ASSERT_TRUE(read_until([&] { return result_.problem.ends_with("is not synchronized to a source"); }));
  EXPECT_EQ(get_reference().state, ReferenceState::kNone);
  server_.is_answering = true;
  ASSERT_TRUE(read_until_settled(300ms));
  EXPECT_GE(result_.reading.value().error, 1ms);
  EXPECT_EQ(get_reference().state, ReferenceState::kTracking);
}

TEST_F(ChronyTest, ItsOwnClockIsNoReference) {
  server_.is_answering = false;
  start_chronyd("local stratum 8");
  ASSERT_TRUE(read_until([&] { return !result_.problem.ends_with("does not answer"); }));
  EXPECT_FALSE(result_.reading);
}

TEST_F(ChronyTest, ErrorGrowsAfterTheLossOfItsSourceAndStillHolds) {
  start_chronyd();
  ASSERT_TRUE(read_until_settled(0ms));
  const Duration error = result_.reading.value().error;
  server_.is_answering = false;
  ASSERT_TRUE(read_until([&] { return result_.reading && result_.reading->error > error + 1ms; }));
  const ReferenceReading reading = result_.reading.value();
  EXPECT_LE(std::chrono::abs(reading.get_offset() - sample_wall_clock().get_offset()), reading.error);
}

// The server's time moves within its stated error of 1 ms, as when the asymmetry of its route changes.
TEST_F(ChronyTest, ErrorCoversAWrongFrequencyWhileTheServerIsDown) {
  start_chronyd("maxsamples 16");
  ASSERT_TRUE(read_until_settled(0ms));
  const TimePoint start_time = read_process_clock();
  int uncovered_count = 0;
  ASSERT_TRUE(read_until([&] {
    const Duration elapsed_time = read_process_clock() - start_time;
    server_.is_answering = elapsed_time < 3s;
    server_.offset = std::min<Duration>(elapsed_time, 3s) * 3 / 10'000;
    const auto& reading = result_.reading;
    if (reading && std::chrono::abs(reading->get_offset() - sample_wall_clock().get_offset()) > reading->error)
      ++uncovered_count;
    return elapsed_time > 15s && reading;
  }));
  EXPECT_EQ(uncovered_count, 0);
}

TEST_F(ChronyTest, ReferenceIsHeldOverWhileChronydIsStalled) {
  start_chronyd();
  ASSERT_TRUE(read_until_settled(0ms));
  kill(process_id_, SIGSTOP);
  ASSERT_TRUE(read_until([&] { return get_reference().state == ReferenceState::kHoldover; }));
  EXPECT_THAT(result_.problem, HasSubstr("does not answer"));
  EXPECT_LE(std::chrono::abs(get_reference().offset - sample_wall_clock().get_offset()), get_reference().error);
}

TEST_F(ChronyTest, ReadingsFollowAStepOfItsSource) {
  start_chronyd();
  ASSERT_TRUE(read_until_settled(0ms));
  server_.offset = -200ms;
  EXPECT_TRUE(read_until_settled(-200ms));
}

TEST_F(ChronyTest, SourceThatLiesIsContradictedByPackets) {
  server_.offset = 100ms;
  start_chronyd();
  ASSERT_TRUE(read_until_settled(100ms));
  // A peer 40 ms away, which shares this process's clock and has the true wall clock as its reference.
  const ClockSample wall = sample_wall_clock();
  PeerClock clock;
  clock.record_outbound_packet(wall.time - 80ms, wall.time - 40ms);
  clock.record_inbound_packet(wall.time, wall.time - 40ms);
  ClockMesh mesh(SiteId{1}, [&](PeerId /*peer*/) { return &clock; });
  mesh.add_peer(wall.time, PeerId{1}, SiteId{2});
  const TimeReference truth{
      .state = ReferenceState::kTracking, .time = wall.time, .offset = wall.get_offset(), .error = 2ms};
  mesh.receive_report(wall.time, PeerId{1}, {.clock_id = 1, .reference = truth}, get_reference());
  tracker_.update_trust(wall.time, [&](const TimeReference& own) { return mesh.assess_reference(own).verdict; });
  EXPECT_EQ(clock.get_offset(wall.time), 0us);
  EXPECT_THAT(describe_time_status(mesh.get_status(get_reference(), true)),
              HasSubstr("may refuse all but one site; packet times contradict"));
}

TEST(ChronyProtocolTest, OnlyASuccessfulReplyToTheRequestIsAccepted) {
  const ChronyPacket reply{6, 2, 0, 0, 0, 33, 0, 5, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 9};
  EXPECT_TRUE(parse_tracking_reply(reply, 9));
  EXPECT_FALSE(parse_tracking_reply(ByteSpan(reply).first(103), 9));
  for (const size_t index : {0U, 1U, 5U, 7U, 9U, 19U}) {
    ChronyPacket changed = reply;
    ++changed.at(index);
    EXPECT_FALSE(parse_tracking_reply(changed, 9)) << "byte " << index;
  }
}

TEST(ChronyProtocolTest, OnlyASampleOfASelectedCombinedOrTrackedSourceIsUsed) {
  std::array<uint8_t, 76> reply{6, 2, 0, 0, 0, 15, 0, 3};
  EXPECT_FALSE(parse_source_reply(ByteSpan(reply).first(75), 0, {}));
  for (const uint8_t state : {1, 2, 3, 4, 5, 0}) {
    reply.at(53) = state;
    EXPECT_EQ(parse_source_reply(reply, 0, {.source_id = {1}}).value().is_used, state == 0 || state == 4);
    EXPECT_EQ(parse_source_reply(reply, 0, {}).value().is_used, state <= 1 || state == 4);
  }
  std::ranges::fill(std::span(reply).subspan(60, 4), 0xFF);  // The age of a source without a sample.
  EXPECT_FALSE(parse_source_reply(reply, 0, {}).value().is_used);
}

}  // namespace
}  // namespace viewcast
