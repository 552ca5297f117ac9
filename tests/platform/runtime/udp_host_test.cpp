// Real sockets on loopback. Tests wait for events, and fail only after a timeout far beyond any scheduling delay.
#include "platform/runtime/udp_host.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>
#include <set>
#include <thread>

#include "core/base/error.h"
#include "platform/runtime/address_text.h"
#include "platform/runtime/asio_udp_host.h"
#include "platform/runtime/process_clock.h"
#include "platform/runtime/send_batch.h"

namespace {
bool are_socket_options_refused = false;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
bool has_default_wmem_max = false;        // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
}  // namespace

// Replaces the C library's function in this executable.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int setsockopt(int descriptor, int level, int option, const void* value, socklen_t size) noexcept {
  constexpr int kUnknownOption = 9999;
  static constexpr int kDefaultWmemMax = 212'992;
  if (has_default_wmem_max && level == SOL_SOCKET && option == SO_SNDBUF) value = &kDefaultWmemMax;
  return static_cast<int>(
      syscall(SYS_setsockopt, descriptor, level, are_socket_options_refused ? kUnknownOption : option, value, size));
}

namespace viewcast {
namespace {

constexpr SocketAddress kLoopback = SocketAddress::from_ipv4(0x7F000001, 0);

template <typename Host>
class HostedEndpoint : public Endpoint {
 public:
  explicit HostedEndpoint(const auto&... config) : host(config...) {}

  void receive_datagram(TimePoint now, const SocketAddress& source, MutableByteSpan datagram) override {
    datagrams.emplace_back(datagram.begin(), datagram.end());
    last_source = source;
    last_receive_time = now;
  }
  TimePoint advance(TimePoint now) override {
    if (datagrams.size() >= expected_count_ || now >= end_time_) host.request_stop();
    return std::max(end_time_, now + 1ms);
  }

  void run_until_received(size_t expected_count, Duration timeout = 20s) {
    expected_count_ = expected_count;
    end_time_ = read_process_clock() + timeout;
    host.run_endpoint(*this);
  }
  void send_datagrams(const SocketAddress& destination, const std::vector<ByteVector>& outgoing) {
    for (const ByteVector& bytes : outgoing) {
      std::ranges::copy(bytes, host.allocate_datagram(destination, bytes.size()).begin());
    }
    run_until_received(0);
  }

  Host host;
  std::vector<ByteVector> datagrams;
  SocketAddress last_source;
  TimePoint last_receive_time;

 private:
  size_t expected_count_ = 0;
  TimePoint end_time_;
};

class RecordingEndpoint final : public HostedEndpoint<UdpHost> {
 public:
  explicit RecordingEndpoint(const UdpHostConfig& config = {.listen_address = kLoopback}) : HostedEndpoint(config) {}
};

void run_shell_command(const char* command) {
  ASSERT_EQ(std::system(command), 0) << command;  // NOLINT(cert-env33-c, concurrency-mt-unsafe)
}

// The namespace has the interfaces lo, eth0 and eth1. Nothing answers on the last two.
void run_in_network_namespace(const std::function<void()>& test) {
  std::thread([&test] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "creating a network namespace needs CAP_SYS_ADMIN";
    run_shell_command(
        "ip link set lo up && for i in 0 1; do "
        "ip link add eth$i up type veth peer name port$i && ip link set port$i up; done");
    test();
  }).join();
}

TEST(UdpHostTest, DatagramsThatWaitForUnpluggedNeighborsBlockNoOtherPeer) {
  run_in_network_namespace([] {
    run_shell_command("ip address add 10.0.0.1/24 dev eth0");
    has_default_wmem_max = true;
    RecordingEndpoint gateway({.listen_address = {.port = 7400}});
    RecordingEndpoint viewer;
    for (uint32_t ip = 0x0A000002; ip < 0x0A00000A; ++ip)
      gateway.send_datagrams(SocketAddress::from_ipv4(ip, 1), std::vector(200, ByteVector(1400)));
    gateway.send_datagrams(viewer.host.get_local_address(), {{1}});
    has_default_wmem_max = false;
    ASSERT_EQ(gateway.host.get_counters().send_drop_count, 0);
    viewer.run_until_received(1);
    ASSERT_EQ(viewer.last_source.port, 7400);

    for (int count = 0; count < 20; ++count) RecordingEndpoint().send_datagrams(viewer.last_source, {{2}});
    gateway.run_until_received(20);
    EXPECT_EQ(gateway.datagrams.size(), 20);
    EXPECT_THROW(UdpHost({.listen_address = {.port = 7400}}), InputError);
  });
}

TEST(UdpHostTest, ALinkLocalPeerIsAnsweredOnItsOwnInterface) {
  run_in_network_namespace([] {
    run_shell_command(
        "ip address add fe80::1/64 dev eth1 nodad && ip address add fe80::2/64 dev port1 nodad && "
        "ip route add fe80::1 dev port1 table 7 && ip route add fe80::2 dev eth0 table 7 && "
        "ip -6 rule add priority 2 table local && ip -6 rule delete priority 0 && ip -6 rule add priority 1 iif lo "
        "table 7");
    RecordingEndpoint gateway({.listen_address = {.port = 7400}, .should_reply_from_dialed_address = true});
    RecordingEndpoint viewer(UdpHostConfig{});
    viewer.send_datagrams(parse_socket_address("[fe80::1]:7400").value(), {{1}});
    gateway.run_until_received(1);
    gateway.send_datagrams(gateway.last_source, {{2}});
    viewer.run_until_received(1);
    EXPECT_EQ(viewer.datagrams.size(), 1);
  });
}

TEST(UdpHostTest, TheSourceTowardADialedPeerFollowsTheRoute) {
  run_in_network_namespace([] {
    const auto peer_address = SocketAddress::from_ipv4(0x7F000009, 7400);
    RecordingEndpoint gateway({.should_reply_from_dialed_address = true});
    RecordingEndpoint peer({.listen_address = peer_address});
    run_shell_command("ip route add local 127.0.0.9 dev lo src 127.0.0.1");
    gateway.send_datagrams(peer_address, {{1}});
    peer.run_until_received(1);
    peer.send_datagrams(peer.last_source, {{2}});
    gateway.run_until_received(1);
    gateway.host.record_dial_response(peer_address);
    run_shell_command("ip address add 127.0.0.2 dev lo && ip route replace local 127.0.0.9 dev lo src 127.0.0.2");
    gateway.send_datagrams(peer_address, {{3}});
    peer.run_until_received(2);
    EXPECT_EQ(peer.last_source.ip.back(), 2);
  });
}

TEST(UdpHostTest, EachFallbackSocketExchangesDatagramsFromANewPort) {
  RecordingEndpoint client;
  RecordingEndpoint server;
  std::set<uint16_t> ports{client.host.get_local_address().port};
  for (size_t count = 1; count <= 2; ++count) {
    SocketAddress address = server.host.get_local_address();
    address.socket_id = client.host.open_fallback_socket(read_process_clock() + (static_cast<int>(count) * 1min));
    client.send_datagrams(address, {{1}});
    server.run_until_received(count);
    EXPECT_TRUE(ports.insert(server.last_source.port).second);
    server.send_datagrams(server.last_source, {{2}});
    client.run_until_received(count);
    EXPECT_EQ(client.last_source, address);
  }
}

TEST(AsioUdpHostTest, EachFallbackSocketExchangesDatagramsFromANewPort) {
  HostedEndpoint<AsioUdpHost> client;
  RecordingEndpoint server;
  std::set<uint16_t> ports;
  for (int count = 1; count <= 3; ++count) {
    SocketAddress address = server.host.get_local_address();
    if (count > 1) address.socket_id = client.host.open_fallback_socket(read_process_clock() + (count * 1min));
    client.send_datagrams(address, {{1}});
    server.run_until_received(count);
    EXPECT_TRUE(ports.insert(server.last_source.port).second);
    server.send_datagrams(server.last_source, {{2}});
    // The host stops asynchronously, so a stop request of the previous run can end the first of these.
    for (int run_index = 0; run_index < 3 && std::ssize(client.datagrams) < count; ++run_index)
      client.run_until_received(count);
    EXPECT_EQ(client.last_source, address);
  }
}

TEST(UdpHostTest, TrainsOfMixedSizesKeepTheirBoundariesWithAndWithoutReceiveOffload) {
  std::vector<ByteVector> datagrams;
  for (const auto& [count, size] : {std::pair{70, 100}, {1, 99}, {2, 99}, {1, 9000}, {50, 1400}, {1, 1}, {1, 1400}}) {
    for (int index = 0; index < count; ++index) datagrams.emplace_back(size, static_cast<uint8_t>(datagrams.size()));
  }
  for (const bool is_offload_enabled : {true, false}) {
    RecordingEndpoint sender;
    RecordingEndpoint receiver({.listen_address = kLoopback, .is_receive_offload_enabled = is_offload_enabled});
    sender.send_datagrams(receiver.host.get_local_address(), datagrams);
    receiver.run_until_received(datagrams.size());
    EXPECT_EQ(receiver.datagrams, datagrams);
    EXPECT_EQ(receiver.last_source, sender.host.get_local_address());
    EXPECT_EQ(sender.host.get_counters().sent_byte_count, receiver.host.get_counters().received_byte_count);
  }
}

TEST(UdpHostTest, MoreTrainsThanOneBatchHoldsAreAllSent) {
  std::vector<ByteVector> datagrams;
  for (uint8_t size = 1; size < 150; ++size) datagrams.emplace_back(size, size);
  RecordingEndpoint sender;
  RecordingEndpoint receiver;
  sender.send_datagrams(receiver.host.get_local_address(), datagrams);
  receiver.run_until_received(datagrams.size());
  EXPECT_EQ(receiver.datagrams, datagrams);
}

TEST(UdpHostTest, DefaultSocketExchangesDatagramsWithAnIpv4Socket) {
  RecordingEndpoint client(UdpHostConfig{});
  RecordingEndpoint server;
  client.send_datagrams(server.host.get_local_address(), {{1}, {2}});
  server.run_until_received(2);
  server.send_datagrams(server.last_source, {{3}});
  client.run_until_received(1);
  EXPECT_EQ(client.last_source, server.host.get_local_address());
}

TEST(UdpHostTest, WildcardListenerRepliesFromTheAddressThatEachPeerDialed) {
  const std::vector<ByteVector> train(3, ByteVector(100, 7));
  for (const SocketAddress& wildcard : {SocketAddress{}, SocketAddress::from_ipv4(0, 0)}) {
    RecordingEndpoint server({.listen_address = wildcard, .should_reply_from_dialed_address = true});
    for (const uint32_t dialed_ip : {0x7F000002, 0x7F000003}) {
      const auto dialed_address = SocketAddress::from_ipv4(dialed_ip, server.host.get_local_address().port);
      RecordingEndpoint client;
      client.send_datagrams(dialed_address, train);
      server.run_until_received(server.datagrams.size() + train.size());
      server.send_datagrams(server.last_source, train);
      client.run_until_received(train.size());
      EXPECT_EQ(client.last_source, dialed_address);
      EXPECT_EQ(client.datagrams, train);
    }
  }
}

TEST(UdpHostTest, ReplyAddressThatLeftTheMachineCostsNoDatagram) {
  for (const SocketAddress& wildcard : {SocketAddress{}, SocketAddress::from_ipv4(0, 0)}) {
    RecordingEndpoint peer;
    UdpSocket socket({.listen_address = wildcard});
    UdpHostCounters counters;
    ReplyAddressTable table;
    table.record_datagram(peer.host.get_local_address(), SocketAddress::from_ipv4(0xC0000201, 0));
    SendBatch batch(socket, table, counters);
    batch.allocate_datagram(peer.host.get_local_address(), 1)[0] = 7;
    batch.send_datagrams();
    ASSERT_EQ(counters.send_drop_count, 0);
    peer.run_until_received(1);
    EXPECT_THAT(peer.datagrams, testing::ElementsAre(ByteVector{7}));
  }
}

TEST(ReplyAddressTableTest, FloodDisplacesNoPeerAndSilentPeersExpire) {
  ReplyAddressTable table;
  const auto peer = SocketAddress::from_ipv4(1, 1);
  TimePoint now;
  for (uint16_t port = 2; port < 5; ++port) {
    table.record_datagram(peer, kLoopback);
    table.expire_entries(now += ReplyAddressTable::kGenerationTime);
    for (uint32_t ip = 0; ip <= ReplyAddressTable::kMaxPeerCount; ++ip) {
      table.record_datagram(SocketAddress::from_ipv4(ip, port), kLoopback);
    }
    EXPECT_EQ(table.find_local_address(peer), kLoopback);
    EXPECT_FALSE(table.find_local_address(SocketAddress::from_ipv4(ReplyAddressTable::kMaxPeerCount, port)));
  }
  table.expire_entries(now + ReplyAddressTable::kGenerationTime);
  EXPECT_FALSE(table.find_local_address(peer));
}

TEST(UdpHostTest, WorksWithoutAnySocketOptionAndNamesTheMissingOnes) {
  are_socket_options_refused = true;
  RecordingEndpoint sender;
  RecordingEndpoint receiver;
  are_socket_options_refused = false;
  const std::vector<ByteVector> train(3, ByteVector(100, 7));
  sender.send_datagrams(receiver.host.get_local_address(), train);
  receiver.run_until_received(train.size());
  EXPECT_EQ(receiver.datagrams, train);
  for (const char* name : {"UDP_GRO", "UDP_SEGMENT", "SO_TIMESTAMPNS"}) {
    EXPECT_THAT(sender.host.get_missing_features(), testing::Contains(testing::HasSubstr(name)));
  }
}

TEST(UdpHostTest, RefusedDatagramIsCountedAndDoesNotBlockLaterOnes) {
  RecordingEndpoint sender;
  RecordingEndpoint receiver;
  std::ranges::fill(sender.host.allocate_datagram(*parse_socket_address("[::1]:9"), 10), 0);
  sender.send_datagrams(receiver.host.get_local_address(), {ByteVector(UINT16_MAX), {7}});
  receiver.run_until_received(1);
  EXPECT_THAT(receiver.datagrams, testing::ElementsAre(ByteVector{7}));
  EXPECT_EQ(sender.host.get_counters().send_drop_count, 2);
}

TEST(UdpHostTest, DatagramThatWaitedInTheSocketKeepsItsArrivalTime) {
  RecordingEndpoint sender;
  RecordingEndpoint receiver;
  // The kernel enables timestamps asynchronously after the first socket asks for them.
  bool has_kept_arrival_time = false;
  for (size_t count = 1; count <= 100 && !has_kept_arrival_time; ++count) {
    sender.send_datagrams(receiver.host.get_local_address(), {{1}});
    std::this_thread::sleep_for(30ms);
    const TimePoint read_time = read_process_clock();
    receiver.run_until_received(count);
    has_kept_arrival_time = receiver.last_receive_time < read_time - 20ms;
  }
  EXPECT_TRUE(has_kept_arrival_time);
}

TEST(UdpHostTest, TimerWakesASecondRunNoEarlierThanRequested) {
  RecordingEndpoint endpoint;
  endpoint.run_until_received(0);
  const TimePoint start_time = read_process_clock();
  endpoint.run_until_received(1, 20ms);
  EXPECT_GE(read_process_clock() - start_time, 20ms);
}

TEST(UdpHostTest, TasksFromAnotherThreadRunInOrderBeforeTheLoopStops) {
  RecordingEndpoint endpoint;
  std::vector<int> values;
  const std::jthread posting_thread([&] {
    for (int value = 0; value < 10'000; ++value) {
      endpoint.host.post_task([&values, value](TimePoint /*now*/) { values.push_back(value); });
    }
    endpoint.host.request_stop();
  });
  endpoint.run_until_received(1);
  EXPECT_EQ(values.size(), 10'000);
  EXPECT_TRUE(std::ranges::is_sorted(values));
}

// Asks for a timer only in a turn of the thread that created it, and stops the loop when that timer expires.
class ForeignTurnEndpoint final : public Endpoint {
 public:
  void receive_datagram(TimePoint /*now*/, const SocketAddress& /*source*/, MutableByteSpan /*datagram*/) override {}
  TimePoint advance(TimePoint now) override {
    if (std::this_thread::get_id() == creator_id_) {
      stop_time_ = now + 1ms;
      has_foreign_turn = true;
    } else if (now >= stop_time_) {
      host.request_stop();
    }
    return std::max(stop_time_, now + 1us);
  }

  UdpHost host{{.listen_address = kLoopback}};
  std::atomic<bool> has_foreign_turn = false;

 private:
  std::thread::id creator_id_ = std::this_thread::get_id();
  TimePoint stop_time_ = kNever;
};

TEST(UdpHostTest, AnotherThreadRunsATurnOfAnIdleLoopAndSetsItsTimer) {
  ForeignTurnEndpoint endpoint;
  const std::jthread loop_thread([&] { endpoint.host.run_endpoint(endpoint); });
  for (int attempt = 0; attempt < 10'000 && !endpoint.has_foreign_turn; ++attempt) {
    std::this_thread::sleep_for(1ms);
    endpoint.host.run_turn();
  }
  EXPECT_TRUE(endpoint.has_foreign_turn);
  if (!endpoint.has_foreign_turn) endpoint.host.request_stop();
}

TEST(UdpHostTest, TaskQueueIsBounded) {
  UdpHost host({.listen_address = kLoopback});
  size_t accepted_count = 0;
  for (size_t index = 0; index <= UdpHost::kMaxPendingTaskCount; ++index) {
    accepted_count += host.post_task([](TimePoint /*now*/) {}) ? 1 : 0;
  }
  EXPECT_EQ(accepted_count, UdpHost::kMaxPendingTaskCount);
}

TEST(UdpHostTest, SignalRunsItsHandlerOnTheLoop) {
  RecordingEndpoint endpoint;
  int signal_count = 0;
  endpoint.host.set_signal_handler(SIGUSR1, [&](TimePoint /*now*/) {
    ++signal_count;
    endpoint.host.request_stop();
  });
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  endpoint.run_until_received(1);
  EXPECT_EQ(signal_count, 1);
}

TEST(UdpHostTest, AddressInUseIsNamedInTheError) {
  const UdpHost first({.listen_address = kLoopback});
  EXPECT_THAT([&] { UdpHost({.listen_address = first.get_local_address()}); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr(format_socket_address(first.get_local_address()))));
}

}  // namespace
}  // namespace viewcast
