#include "core/link/test_node.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "lab/simulated_security/simulated_security_provider.h"

namespace viewcast::link_test {

ByteSpan get_expected_bytes(const FrameInfo& info) {
  constexpr size_t kOffsetCount = 1 << 16;
  static const ByteVector noise = [] {
    ByteVector bytes(kMaxFrameSize + kOffsetCount);
    Random random(1);
    for (uint8_t& byte : bytes) byte = random.draw_bits();
    return bytes;
  }();
  Random random(std::hash<TrackId>{}(info.track) + info.frame_number);
  return ByteSpan(noise).subspan(random.draw_index(kOffsetCount), info.size);
}

TestNode::TestNode(size_t node_index, const Identity& identity, const TransportConfig& config)
    : index(node_index),
      address(SocketAddress::from_ipv4(0x0A000001, node_index)),
      security(create_simulated_security_provider(identity)),
      transport(config, *security, *this, *this),
      clock_offset_(1000s * (node_index + 1)) {}

PeerId TestNode::get_peer(const TestNode& other) const {
  const auto found = peers_.find(other.security->get_identity());
  return found == peers_.end() ? PeerId::kNone : found->second;
}

PathStatus TestNode::get_path_status(const TestNode& other) const {
  return transport.get_path_status(get_peer(other));
}

size_t TestNode::get_frame_count(TrackId track) const {
  return frame_delays.contains(track) ? frame_delays.at(track).size() : 0;
}

Duration TestNode::get_max_delay(TrackId track) const {
  return std::ranges::max(frame_delays.at(track));
}

FramePointer TestNode::publish_frame(TrackId track, uint32_t size, bool is_keyframe) {
  const FrameInfo info{track, next_frame_number++, get_local_time(), size, is_keyframe};
  FramePointer frame = transport.create_frame(info, {}, get_expected_bytes(info));
  forward_frame(frame);
  wake_time = true_time;
  return frame;
}

void TestNode::forward_frame(const FramePointer& frame) {
  const FrameInfo& info = frame->get_info();
  for (auto [entry, end] = subscriptions.equal_range(info.track); entry != end; ++entry) {
    const Subscription& subscription = entry->second;
    transport.send_frame(
        get_local_time(), get_peer(*subscription.child), frame,
        {subscription.priority, info.capture_time + subscription.deadline_delay,
         info.capture_time + subscription.target_delay, subscription.is_speculative, subscription.descriptor});
  }
}

MutableByteSpan TestNode::allocate_datagram(const SocketAddress& destination, size_t size) {
  return outbox.emplace_back(Datagram{destination, ByteVector(size)}).bytes;
}

void TestNode::on_peer_connected(TimePoint /*now*/, PeerId peer, const Identity& identity) {
  peers_[identity] = peer;
  transport.set_probing(peer, true);
}

void TestNode::on_peer_disconnected(TimePoint /*now*/, PeerId /*peer*/) {
  ++disconnect_count;
}

void TestNode::on_message(TimePoint /*now*/, PeerId /*peer*/, Topic topic, ByteSpan message) {
  messages.push_back({topic, ByteVector(message.begin(), message.end()), true_time});
}

bool TestNode::accept_frame(TimePoint /*now*/, PeerId /*peer*/, const FrameInfo& info) {
  return frame_filter(info);
}

void TestNode::on_frame_started(TimePoint /*now*/, PeerId peer, const FramePointer& frame) {
  ++started_frame_count;
  forward_frame(frame);
  on_frame_start(peer);
}

void TestNode::on_frame_completed(TimePoint now, PeerId /*peer*/, const FramePointer& frame) {
  const FrameInfo& info = frame->get_info();
  EXPECT_EQ(std::memcmp(frame->get_bytes().data(), get_expected_bytes(info).data(), info.size), 0);
  frame_delays[info.track].push_back(now - info.capture_time);
}

}  // namespace viewcast::link_test
