// Three neighbours send load reports, requests and frame routes to a Forest whose camera has an inter-coded upper
// layer. The input is a sequence of: neighbour and milliseconds to wait (1 byte), kind (1 byte), size (1 byte), bytes.
// The bytes are combined with a valid message by exclusive or, so that most inputs get past the parser.
#include <algorithm>
#include <array>

#include "core/forest/forest.h"
#include "core/forest/source_routing/routing_messages.h"
#include "core/wire/codec.h"
#include "idle_forest_listener.h"

namespace viewcast {
namespace {

constexpr SiteId kSite{4};
constexpr std::array kNeighbors{SiteId{1}, SiteId{5}, SiteId{6}};
constexpr size_t kMaxMessageCount = 40;

ByteVector make_valid_message(Topic topic) {
  if (topic == Topic::kLayerPeering) return encode_message(LayerPeering{{{0, 1, CoarseNumber(1), 290}}, {{0, 1}}});
  const QueueReport queue{BitRate::from_mbps(40), BitRate::from_mbps(3)};
  return encode_message(LoadReport{queue,
                                   queue,
                                   {{kSite, queue, 20}, {kNeighbors[0], queue, 20}, {kNeighbors[1], queue, 20}},
                                   {{0, 1, {{0, 1, 100, CoarseNumber(1), CoarseNumber(1)}}}},
                                   {CoarseNumber(0.01)}});
}

void advance_forest(Forest& forest, TimePoint now, uint32_t frame_number) {
  forest.set_site_capacity(BitRate::from_mbps(40), BitRate::from_mbps(60));
  const NeighborPath path{.one_way_delay = 20ms, .capacity = BitRate::from_mbps(35), .last_receive_time = now};
  for (const SiteId neighbor : kNeighbors) forest.set_neighbor_path(now, neighbor, path);
  for (const uint8_t layer : {0, 1}) {
    const FrameInfo info{
        {kSite, 0, layer}, frame_number, now, 12500U << (3 * layer), layer == 0 || frame_number % 9 == 0};
    forest.route_frame(now, info, {});
    forest.record_frame(now, kSite, info);
  }
  forest.advance(now);
}

void run_input(ByteSpan input) {
  IdleForestListener listener;
  Forest forest({.site = kSite}, listener);
  TimePoint now(1s);
  forest.set_views(now, {{.streams = {{{kNeighbors[0], 0}, 1}}, .accepts_partial_frames = true}});
  for (uint32_t count = 0; count < kMaxMessageCount; ++count) {
    advance_forest(forest, now, count);
    now += 40ms;
    if (input.size() < 3) continue;
    const SiteId neighbor = kNeighbors.at(input[0] % kNeighbors.size());
    const ByteSpan bytes = input.subspan(3, std::min<size_t>(input[2], input.size() - 3));
    if (input[1] == UINT8_MAX) {
      forest.remove_neighbor(neighbor);
    } else if (input[1] % 3 == 2) {
      forest.route_frame(now, {{neighbor, 0, 1}, count, now, 1000}, bytes);
    } else {
      const Topic topic = input[1] % 3 == 0 ? Topic::kLoadReport : Topic::kLayerPeering;
      ByteVector message = make_valid_message(topic);
      message.resize(std::max(message.size(), bytes.size()));
      std::ranges::transform(bytes, message, message.begin(), std::bit_xor());
      forest.receive_message(now, neighbor, topic, message);
    }
    now += input[0] * 1ms;
    input = input.subspan(3 + bytes.size());
  }
  static_cast<void>(forest.get_tree_nodes());
  Forest({.site = kSite}, listener).load_snapshot(now, forest.save_snapshot());
}

}  // namespace
}  // namespace viewcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::run_input({data, size});
  return 0;
}
