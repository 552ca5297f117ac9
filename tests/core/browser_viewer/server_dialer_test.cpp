#include "core/browser_viewer/server_dialer.h"

#include <gmock/gmock.h>

#include <map>
#include <utility>

namespace viewcast {
namespace {

using testing::ElementsAre;

enum class ServerState : uint8_t { kUp, kDown, kFrozen, kFull, kDraining };

struct MockServer {
  ServerState state = ServerState::kUp;
  Duration handshake_time = 20ms;
};

// The servers are "https://e0", "https://e1" and so on. "https://balancer" leads to each in turn.
class MockSpace final : SocketOpener {
 public:
  MockSpace(size_t server_count, bool has_edges, const std::string& url = "https://e0", uint64_t seed = 1)
      : servers(server_count), dialer(*this, seed), has_edges_(has_edges) {
    dialer.add_url(url);
    for (size_t index = 0; index < server_count; ++index)
      site_urls_.push_back(url == "https://balancer" ? url : "https://e" + std::to_string(index) + ":443");
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      for (const auto& [id, socket] : std::map(sockets_)) advance_socket(id, socket);
      if (now < due_time_) continue;
      const bool has_active_gateway = !has_edges_ && std::ranges::count(list_connected(), active_index) > 0;
      due_time_ = dialer.advance(now, has_active_gateway ? GatewayAvailability::kActive : standby_statement);
    }
  }

  // Returns how long it takes until a server other than `index` has accepted the viewer.
  Duration wait_for_other_server(size_t index) {
    const TimePoint start_time = now;
    while (now < start_time + 60s &&
           std::ranges::all_of(list_connected(), [=](size_t other) { return other == index; }))
      run_for(1ms);
    return now - start_time;
  }

  [[nodiscard]] std::vector<size_t> list_connected() const {
    std::vector<size_t> indexes;
    for (const DialedServer& server : dialer.list_servers()) {
      if (server.socket != PeerId::kNone) indexes.push_back(server.server_index);
    }
    return indexes;
  }

  [[nodiscard]] std::vector<size_t> list_standbys() const {
    std::vector<size_t> indexes;
    for (const auto& [id, socket] : sockets_) {
      if (socket.has_sent_hello && socket.activation_time == kNever) indexes.push_back(socket.server);
    }
    return indexes;
  }

  std::vector<MockServer> servers;
  ServerDialer dialer;
  TimePoint now;
  size_t active_index = 0;
  size_t dial_count = 0;
  GatewayAvailability standby_statement = GatewayAvailability::kNone;

 private:
  struct Socket {
    size_t server = 0;
    TimePoint hello_time;
    bool has_sent_hello = false;
    bool has_sent_move = false;
    TimePoint activation_time = kDistantPast;  // When the edge's answer arrives; kNever for a standby.
  };

  void open_socket(PeerId socket, const std::string& url) override {
    const size_t server = url == "https://balancer" ? dial_count % servers.size() : std::stoul(url.substr(9));
    sockets_[socket] = {server, now + servers.at(server).handshake_time};
    if (dialer.is_on_trial(socket)) sockets_[socket].activation_time = kNever;
    ++dial_count;
  }
  void close_socket(TimePoint /*now*/, PeerId socket) override { EXPECT_EQ(sockets_.erase(socket), 1); }
  void activate_socket(TimePoint /*now*/, PeerId id) override {
    Socket& socket = sockets_.at(id);
    EXPECT_TRUE(socket.has_sent_hello && socket.activation_time == kNever);
    socket.activation_time = now + (servers.at(socket.server).handshake_time / 4);
  }

  void advance_socket(PeerId id, const Socket& socket) {
    const ServerState state = servers[socket.server].state;
    const bool is_standby = now < socket.activation_time;
    const TimePoint start_time = is_standby ? socket.hello_time : std::max(socket.hello_time, socket.activation_time);
    const bool is_heartbeat_due = now >= start_time && (now - start_time) % (is_standby ? 2s : 100ms) == 0us;
    if (state == ServerState::kFrozen || (!is_heartbeat_due && state != ServerState::kDown)) return;
    due_time_ = now;
    if (state == ServerState::kDown) return dialer.record_failure(now, id, "closed");
    const StreamHello hello{"nyc", static_cast<uint16_t>(socket.server), site_urls_, has_edges_};
    dialer.record_message(now, id);
    if (std::exchange(sockets_.at(id).has_sent_hello, true)) {
      if (state == ServerState::kDraining && !std::exchange(sockets_.at(id).has_sent_move, true))
        dialer.record_move_request(now, id, hello);
    } else if (state != ServerState::kUp) {
      dialer.record_refusal(id, hello, SessionEndReason::kSessionLimit, {});
      dialer.record_failure(now, id, "full");
    } else if (!has_edges_ && std::ranges::count(list_connected(), socket.server) > 0) {
      dialer.record_failure(now, id, "duplicate");
    } else {
      dialer.record_hello(now, id, hello);
    }
  }

  bool has_edges_;
  std::vector<std::string> site_urls_;
  std::map<PeerId, Socket> sockets_;
  TimePoint due_time_;
};

TEST(ServerDialer, KeepsOneConnectionToEachGateway) {
  MockSpace space(2, /*has_edges=*/false);
  space.run_for(20s);
  EXPECT_THAT(space.list_connected(), ElementsAre(0, 1));
  EXPECT_EQ(space.dial_count, 2);
  for (const ServerState state : {ServerState::kDown, ServerState::kFrozen}) {
    space.servers[1].state = state;
    space.run_for(4s);
    EXPECT_THAT(space.list_connected(), ElementsAre(0));
    space.servers[1].state = ServerState::kUp;
    space.run_for(12s);
    EXPECT_THAT(space.list_connected(), ElementsAre(0, 1));
  }
}

TEST(ServerDialer, RetriesRarelyWhileTheActiveGatewayDefersSessions) {
  MockSpace space(2, /*has_edges=*/false);
  space.servers[0].state = ServerState::kFull;
  space.standby_statement = GatewayAvailability::kDeferring;
  space.run_for(200s);
  EXPECT_THAT(space.dial_count, testing::AllOf(testing::Gt(4), testing::Lt(25)));
  space.servers[0].state = ServerState::kUp;
  space.standby_statement = GatewayAvailability::kNone;
  space.run_for(3100ms);
  EXPECT_THAT(space.list_connected(), ElementsAre(0, 1));
}

TEST(ServerDialer, ReachesTheActiveGatewayBehindALoadBalancer) {
  MockSpace space(2, /*has_edges=*/false, "https://balancer");
  space.active_index = 1;
  space.run_for(2s);
  EXPECT_THAT(space.list_connected(), ElementsAre(0, 1));
  space.run_for(20s);
  EXPECT_EQ(space.dial_count, 2);
}

TEST(ServerDialer, AStallOfThePageIsNoSilenceOfTheServer) {
  MockSpace space(1, /*has_edges=*/true, "https://balancer");
  space.run_for(1s);
  space.now += 5s;
  space.dialer.advance(space.now, GatewayAvailability::kActive);
  EXPECT_THAT(space.list_connected(), ElementsAre(0));
}

TEST(ServerDialer, MovesFromAnEdgeThatFailsFreezesOrDrains) {
  for (const std::string url : {"https://e0", "https://balancer"}) {
    for (const auto& [state, max_delay] :
         {std::pair(ServerState::kDown, 350ms), {ServerState::kFrozen, 350ms}, {ServerState::kDraining, 450ms}}) {
      MockSpace space(4, /*has_edges=*/true, url);
      space.run_for(20s);
      ASSERT_EQ(space.list_connected().size(), 1);
      const size_t index = space.list_connected().front();
      space.servers[index].state = state;
      EXPECT_LE(space.wait_for_other_server(index), max_delay) << url;
      // A draining edge serves until the new one has the view.
      EXPECT_EQ(std::ranges::count(space.list_connected(), index), state == ServerState::kDraining ? 1 : 0);
      space.run_for(2s);
      EXPECT_THAT(space.list_connected(), ElementsAre(testing::Ne(index)));
    }
  }
}

TEST(ServerDialer, MovesToItsStandbyWithoutAHandshakeAndThenFindsAnother) {
  for (const std::string url : {"https://e0", "https://balancer"}) {
    for (const auto& [state, max_delay] : {std::pair(ServerState::kDown, 105ms), {ServerState::kFrozen, 425ms}}) {
      MockSpace space(3, /*has_edges=*/true, url);
      for (MockServer& server : space.servers) server.handshake_time = 400ms;
      space.run_for(40s);
      const size_t index = space.list_connected().at(0);
      const std::vector<size_t> standbys = space.list_standbys();
      ASSERT_THAT(standbys, ElementsAre(testing::Ne(index))) << url;
      const size_t dial_count = space.dial_count;
      space.run_for(60s);
      space.servers[index].state = state;
      EXPECT_LE(space.wait_for_other_server(index), max_delay) << url;
      EXPECT_EQ(space.list_connected(), standbys);
      EXPECT_EQ(space.dial_count, dial_count);
      space.run_for(120s);
      EXPECT_THAT(space.list_standbys(), ElementsAre(3 - index - standbys[0])) << url;
    }
  }
}

TEST(ServerDialer, DialsAnotherEdgeIfItsStandbyIsLostToo) {
  MockSpace space(4, /*has_edges=*/true);
  space.run_for(20s);
  const size_t index = space.list_connected().at(0);
  space.servers[index].state = space.servers[space.list_standbys().at(0)].state = ServerState::kFrozen;
  EXPECT_LE(space.wait_for_other_server(index), 550ms);
}

TEST(ServerDialer, ShortSilencesOfItsEdgeDoNotRestartTheHandshakeWithAnother) {
  MockSpace space(2, /*has_edges=*/true);
  space.servers[1].handshake_time = 5s;
  space.run_for(200ms);
  for (int index = 0; index < 6; ++index) {
    space.servers[0].state = ServerState::kFrozen;
    space.run_for(400ms);
    space.servers[0].state = ServerState::kUp;
    space.run_for(200ms);
  }
  EXPECT_EQ(space.dial_count, 2);
}

TEST(ServerDialer, ReplacesAStandbyThatDrainsOrFreezes) {
  for (const ServerState state : {ServerState::kDraining, ServerState::kFrozen}) {
    MockSpace space(3, /*has_edges=*/true);
    space.run_for(30s);
    const std::vector<size_t> connected = space.list_connected();
    const size_t standby = space.list_standbys().at(0);
    space.servers[standby].state = state;
    space.run_for(120s);
    EXPECT_EQ(space.list_connected(), connected);
    EXPECT_THAT(space.list_standbys(), ElementsAre(3 - connected.at(0) - standby));
  }
}

TEST(ServerDialer, LooksForAStandbyEverMoreRarelyWhileTheOtherEdgesAreFull) {
  MockSpace space(2, /*has_edges=*/true);
  space.servers[1].state = ServerState::kFull;
  space.run_for(300s);
  EXPECT_LT(space.dial_count, 18);
}

TEST(ServerDialer, FindsTheOnlyEdgeWithRoomAndRetriesSlowlyWithoutOne) {
  MockSpace space(6, /*has_edges=*/true);
  for (MockServer& server : space.servers) server.state = ServerState::kFull;
  space.run_for(20s);
  EXPECT_LT(space.dial_count, 6 * 15);
  EXPECT_EQ(space.dialer.list_servers().at(3).last_error, "full");
  space.servers[4].state = ServerState::kUp;
  space.run_for(3100ms);
  EXPECT_THAT(space.list_connected(), ElementsAre(4));
}

TEST(ServerDialer, TheViewersOfOneLinkSpreadOverEqualEdgesAndAvoidFarOnes) {
  std::array<int, 4> equal_counts{};
  int near_count = 0;
  for (uint64_t seed = 0; seed < 80; ++seed) {
    MockSpace equal_space(4, /*has_edges=*/true, "https://e0", seed);
    equal_space.run_for(8s);
    ++equal_counts.at(equal_space.list_connected().at(0));
    MockSpace unequal_space(3, /*has_edges=*/true, "https://e0", seed);
    unequal_space.servers[0].handshake_time = unequal_space.servers[1].handshake_time = 500ms;
    unequal_space.run_for(23s);
    near_count += unequal_space.list_connected() == std::vector<size_t>{2} ? 1 : 0;
  }
  EXPECT_THAT(equal_counts, testing::Each(testing::Ge(10)));
  EXPECT_GE(near_count, 64);
}

TEST(ServerDialer, AStoppedDialerClosesItsStandbyAndNeverRedials) {
  MockSpace space(2, true);
  space.run_for(20s);
  ASSERT_EQ(space.list_standbys().size(), 1);
  const size_t dial_count = space.dial_count;
  space.dialer.stop_dialing();
  space.run_for(120s);
  EXPECT_THAT(space.list_connected(), ElementsAre());
  EXPECT_THAT(space.list_standbys(), ElementsAre());
  EXPECT_EQ(space.dial_count, dial_count);
}

}  // namespace
}  // namespace viewcast
