// Real BrowserClients that dial the LastHops of several edges, over connections without delay.
#include "core/browser_viewer/browser_client.h"

#include <gmock/gmock.h>

#include "core/last_hop/show.h"

namespace viewcast {
namespace {

using testing::ElementsAre;

struct TestEdge {
  std::unique_ptr<Show> show;
  std::optional<SessionEndReason> refusal;  // Of new connections.
  bool is_silent = false;
  size_t connection_count = 0;
};

class TestBrowser final : BrowserHost {
 public:
  TestBrowser(std::vector<TestEdge>& edges, uint32_t index)
      : client({.accepts_partial_frames = true}, create_ranker(""), *this, index), edges_(edges), index_(index) {
    client.add_url("https://e0");
  }

  void advance(TimePoint now) {
    now_ = now;
    for (const auto& [id, socket] : std::map(sockets_)) advance_socket(id, socket);
    if (now < due_time_) return;
    ViewerCore* core = client.get_viewer().get_core();
    if (core != nullptr && !std::exchange(has_view_, true))
      std::ignore = core->set_ranking(now, std::vector<std::string>{"nyc/0"});
    while (const auto event = core == nullptr ? std::nullopt : core->poll_event(now)) {
      if (!event->frames.empty()) std::tie(instant_time, capture_time) = std::pair(now, event->frames[0].capture_time);
      if (event->type == ViewerEvent::Type::kViewRefused) view_refusal_time = now;
      if (event->type == ViewerEvent::Type::kStreamStatus) statuses.emplace_back(event->reason, event->detail.cause);
    }
    due_time_ = client.advance(now);
  }

  [[nodiscard]] std::vector<size_t> list_edges() const {
    std::vector<size_t> indexes;
    for (const DialedServer& server : client.list_servers()) {
      if (server.socket != PeerId::kNone) indexes.push_back(server.server_index);
    }
    return indexes;
  }

  BrowserClient client;
  TimePoint instant_time = kDistantPast;  // Of the newest instant.
  TimePoint capture_time = kDistantPast;
  TimePoint view_refusal_time = kDistantPast;
  std::vector<std::pair<RefusalReason, RefusalCause>> statuses;

 private:
  struct Socket {
    size_t edge_index = 0;
    bool is_open = false;
  };

  [[nodiscard]] PeerId get_session(PeerId socket) const {
    return PeerId{((index_ + 1) << 16) + static_cast<uint32_t>(socket)};
  }

  void advance_socket(PeerId id, const Socket& socket) {
    TestEdge& edge = edges_[socket.edge_index];
    LastHop& last_hop = edge.show->last_hop;
    if (edge.is_silent) return;
    if (!socket.is_open) {
      ++edge.connection_count;
      if (!edge.refusal) sockets_.at(id).is_open = !last_hop.open_session(now_, get_session(id), {});
      client.record_socket_open(now_, id);
      if (edge.refusal) return receive_message(id, last_hop.encode_refusal(now_, *edge.refusal));
    }
    if (const std::optional<StreamMessage> message = last_hop.take_message(now_, get_session(id))) {
      ByteVector bytes;
      for (const ByteSpan part : message->parts) bytes.insert(bytes.end(), part.begin(), part.end());
      receive_message(id, std::move(bytes));
    }
  }

  void receive_message(PeerId socket, ByteVector bytes) {
    client.receive_message(now_, socket, std::make_shared<ByteVector>(std::move(bytes)));
    due_time_ = now_;
  }

  void open_socket(PeerId socket, const std::string& url) override { sockets_[socket] = {std::stoul(url.substr(9))}; }
  void close_socket(PeerId id) override {
    const Socket socket = sockets_.extract(id).mapped();
    if (socket.is_open) edges_[socket.edge_index].show->last_hop.close_session(now_, get_session(id));
  }
  void send_message(PeerId id, ByteSpan message) override {
    const Socket& socket = sockets_.at(id);
    if (socket.is_open) edges_[socket.edge_index].show->last_hop.receive_message(now_, get_session(id), message);
  }

  std::vector<TestEdge>& edges_;
  uint32_t index_;
  std::map<PeerId, Socket> sockets_;
  TimePoint now_;
  TimePoint due_time_;
  bool has_view_ = false;
};

class BrowserClientTest : public testing::Test {
 protected:
  void start_audience(uint16_t edge_count, uint32_t browser_count) {
    LastHopConfig config{.site_name = "nyc", .is_edge = true};
    for (size_t index = 0; index < edge_count; ++index) config.site_urls.push_back("https://e" + std::to_string(index));
    for (; config.server_index < edge_count; ++config.server_index) {
      const ShowOptions options{.cameras = std::vector<CameraOptions>(1), .deadline = 600ms, .config = config};
      edges_.push_back({.show = std::make_unique<Show>(options)});
    }
    for (uint32_t index = 0; index < browser_count; ++index)
      browsers_.push_back(std::make_unique<TestBrowser>(edges_, index));
  }

  void run_for(Duration duration) {
    constexpr Duration kStep = 10ms;
    for (; duration > 0us; duration -= kStep) {
      for (const TestEdge& edge : edges_) edge.show->run_for(kStep);
      for (const auto& browser : browsers_) browser->advance(get_time());
    }
  }

  void set_parent_state(size_t index, bool has_parent) {
    edges_[index].show->last_hop.set_parent_state(has_parent);
    edges_[index].refusal = has_parent ? std::nullopt : std::optional(SessionEndReason::kUpstreamLost);
  }

  [[nodiscard]] TimePoint get_time() const { return edges_.front().show->get_time(); }
  [[nodiscard]] size_t count_connections() const {
    size_t count = 0;
    for (const TestEdge& edge : edges_) count += edge.connection_count;
    return count;
  }
  [[nodiscard]] std::vector<std::vector<size_t>> list_edges() const {
    std::vector<std::vector<size_t>> indexes;
    indexes.reserve(browsers_.size());
    for (const auto& browser : browsers_) indexes.push_back(browser->list_edges());
    return indexes;
  }

  std::vector<TestEdge> edges_;
  std::vector<std::unique_ptr<TestBrowser>> browsers_;
};

TEST_F(BrowserClientTest, NobodyMovesWhileAllEdgesLoseAndRegainTheirParents) {
  start_audience(2, 10);
  run_for(20s);
  const auto expected_edges = list_edges();
  const size_t connection_count = count_connections();
  for (const bool has_parent : {false, true}) {
    set_parent_state(0, has_parent);
    run_for(300ms);
    set_parent_state(1, has_parent);
    run_for(10s);
    EXPECT_EQ(list_edges(), expected_edges);
  }
  EXPECT_EQ(count_connections(), connection_count);
}

TEST_F(BrowserClientTest, LeavesAnEdgeWithoutAParentForItsStandby) {
  start_audience(2, 10);
  run_for(20s);
  const size_t connection_count = count_connections();
  set_parent_state(0, false);
  run_for(550ms);
  EXPECT_THAT(list_edges(), testing::Each(testing::Contains(1)));
  EXPECT_EQ(count_connections(), connection_count);
  run_for(1100ms);
  EXPECT_THAT(list_edges(), testing::Each(ElementsAre(1)));
}

TEST_F(BrowserClientTest, FindsTheOnlyEdgeWithAParent) {
  start_audience(3, 10);
  run_for(20s);
  set_parent_state(0, false);
  set_parent_state(1, false);
  run_for(8s);
  EXPECT_THAT(list_edges(), testing::Each(ElementsAre(2)));
}

TEST_F(BrowserClientTest, LeavesAnEdgeThatAnswersPromptlyButWhoseFramesAreLate) {
  start_audience(2, 10);
  run_for(20s);
  edges_[0].show->options.cameras[0].delay = 680ms;
  run_for(3s);
  for (const auto& browser : browsers_) EXPECT_GT(browser->instant_time, get_time() - 200ms);
  run_for(1s);
  EXPECT_THAT(list_edges(), testing::Each(ElementsAre(1)));
}

TEST_F(BrowserClientTest, StaysThroughShortGapsAndWhileTheCauseIsUpstream) {
  start_audience(2, 10);
  run_for(20s);
  const size_t connection_count = count_connections();
  for (const TestEdge& edge : edges_) edge.show->options.cameras[0].delay = 680ms;
  run_for(900ms);
  for (const TestEdge& edge : edges_) {
    StreamStatus status = edge.show->make_status(0);
    status.state = status.layers[0].state = status.layers[1].state = StreamState::kUnreachable;
    status.detail = RefusalDetail::make_site_down(kSite);
    edge.show->send_input(UpstreamStatuses{.streams = {status}});
  }
  run_for(20s);
  EXPECT_EQ(count_connections(), connection_count);
}

TEST_F(BrowserClientTest, DoesNotRepeatAMoveThatHasNotHelped) {
  start_audience(2, 10);
  run_for(20s);
  const size_t connection_count = count_connections();
  for (const TestEdge& edge : edges_) edge.show->options.cameras[0].delay = 680ms;
  run_for(60s);
  EXPECT_LE(count_connections() - connection_count, browsers_.size());
}

TEST_F(BrowserClientTest, APageThatStallsDoesNotBlameItsEdgeForLateFrames) {
  start_audience(2, 10);
  run_for(20s);
  const auto expected_edges = list_edges();
  for (const TestEdge& edge : edges_) edge.show->options.cameras[0].delay = 680ms;
  for (int index = 0; index < 10; ++index) {
    for (const TestEdge& edge : edges_) edge.show->run_for(500ms);
    run_for(1s);
    ASSERT_EQ(list_edges(), expected_edges);
  }
}

TEST_F(BrowserClientTest, StartsWithACachedFrameButNotWithOneFromBeforeItsOwnStart) {
  start_audience(1, 0);
  edges_[0].show->options.cameras[0].delay = 220ms;
  run_for(1s);
  for (const Duration handshake_time : {0ms, 400ms}) {
    const TimePoint start_time = get_time();
    const TestBrowser& browser = *browsers_.emplace_back(std::make_unique<TestBrowser>(edges_, browsers_.size()));
    edges_[0].is_silent = true;
    run_for(handshake_time);
    edges_[0].is_silent = false;
    while (browser.instant_time == kDistantPast && get_time() < start_time + 1s) run_for(10ms);
    EXPECT_GT(browser.capture_time, start_time);
    EXPECT_LE(browser.instant_time, std::max(start_time + 330ms, start_time + handshake_time + 50ms));
  }
}

TEST_F(BrowserClientTest, AnswersAViewEarlierForAWhileAfterAStall) {
  start_audience(1, 1);
  TestBrowser& browser = *browsers_[0];
  const auto measure_answer_time = [&](const std::string& missing_stream) {
    const TimePoint start_time = get_time();
    std::ignore = browser.client.get_viewer().get_core()->set_ranking(start_time, std::vector{missing_stream});
    run_for(600ms);
    return browser.view_refusal_time - start_time;
  };
  run_for(2s);
  edges_[0].show->run_for(400ms);
  run_for(1s);
  EXPECT_THAT(measure_answer_time("nyc/1"), testing::AllOf(testing::Ge(350ms), testing::Le(360ms)));
  run_for(40s);
  EXPECT_THAT(measure_answer_time("nyc/2"), testing::AllOf(testing::Ge(450ms), testing::Le(470ms)));
}

TEST_F(BrowserClientTest, ACrowdOfRefusedBrowsersRetriesAtTheEdgesRateAndEntersOnceThereIsRoom) {
  start_audience(1, 1000);
  edges_[0].refusal = SessionEndReason::kCpuFull;
  run_for(10s);
  const size_t connection_count = count_connections();
  run_for(20s);
  EXPECT_LT(count_connections() - connection_count, 20 * 110);
  edges_[0].refusal.reset();
  edges_[0].show->options.cameras.clear();
  run_for(1s);
  EXPECT_GT(std::ranges::count(list_edges(), std::vector<size_t>{0}), 70);
}

TEST_F(BrowserClientTest, ExpectedFailureABrowserBehindThousandsOfRefusalsEntersLongAfterThereIsRoom) {
  start_audience(1, 1);
  edges_[0].refusal = SessionEndReason::kCpuFull;
  for (int count = 0; count < 3000; ++count)
    std::ignore = edges_[0].show->last_hop.encode_refusal(get_time(), SessionEndReason::kCpuFull);
  run_for(1s);
  ASSERT_EQ(count_connections(), 1);
  edges_[0].refusal.reset();
  run_for(15s);
  EXPECT_EQ(browsers_[0]->instant_time, kDistantPast);
  run_for(15s);
  EXPECT_GT(browsers_[0]->instant_time, get_time() - 200ms);
}

TEST_F(BrowserClientTest, TheRefusalOfAnEdgeThatHasSinceFailedEndsAfterTwoTimeouts) {
  start_audience(2, 1);
  edges_[1].refusal = SessionEndReason::kCpuFull;
  run_for(2s);
  edges_[0].is_silent = true;
  run_for(5s);
  edges_[1].is_silent = true;
  const TestBrowser& browser = *browsers_[0];
  run_for(12s);
  EXPECT_EQ(browser.statuses.back().second, RefusalCause::kCpuFull);
  run_for(13s);
  EXPECT_EQ(browser.statuses.back(), std::pair(RefusalReason::kUnreachable, RefusalCause::kSiteDown));
}

struct RefusalCase {
  SessionEndReason end_reason;
  RefusalReason reason;
  RefusalCause cause;
};

class RefusedBrowserTest : public BrowserClientTest, public testing::WithParamInterface<RefusalCase> {};

TEST_P(RefusedBrowserTest, ItsStreamStandsRefusedWithTheReasonUntilItEnters) {
  const auto [end_reason, reason, cause] = GetParam();
  start_audience(2, 1);
  edges_[1].refusal = end_reason;
  TestBrowser& browser = *browsers_[0];
  run_for(2s);
  browser.statuses.clear();
  edges_[0].is_silent = true;
  run_for(1s);
  ASSERT_FALSE(browser.statuses.empty());
  EXPECT_EQ(browser.statuses.back(), std::pair(reason, cause));
  browser.statuses.clear();
  run_for(60s);
  EXPECT_THAT(browser.statuses, testing::Each(std::pair(reason, cause)));
  edges_[1].refusal.reset();
  run_for(3500ms);
  EXPECT_GT(browser.instant_time, get_time() - 200ms);
}

INSTANTIATE_TEST_SUITE_P(
    EveryRefusal, RefusedBrowserTest,
    testing::Values(RefusalCase{SessionEndReason::kEgressFull, RefusalReason::kBandwidth, RefusalCause::kUplinkFull},
                    RefusalCase{SessionEndReason::kCpuFull, RefusalReason::kBandwidth, RefusalCause::kCpuFull},
                    RefusalCase{SessionEndReason::kSessionLimit, RefusalReason::kBandwidth, RefusalCause::kNone},
                    RefusalCase{SessionEndReason::kDraining, RefusalReason::kUnreachable, RefusalCause::kNoFrames},
                    RefusalCase{SessionEndReason::kUpstreamLost, RefusalReason::kUnreachable,
                                RefusalCause::kNoFrames}));

}  // namespace
}  // namespace viewcast
