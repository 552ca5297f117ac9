// Three neighbours send arbitrary messages to a Forest that has a camera and viewers, or it loads an arbitrary
// snapshot. The input is a policy (1 byte), then a sequence of: neighbour and milliseconds to wait (1 byte), topic (1
// byte), message size (1 byte), message.
#include <algorithm>
#include <array>

#include "core/forest/forest.h"
#include "idle_forest_listener.h"
#include "lab/baselines/baseline_policies.h"

namespace viewcast {
namespace {

constexpr SiteId kSite{4};
constexpr std::array kNeighbors{SiteId{1}, SiteId{5}, SiteId{6}};
constexpr std::array kTopics{Topic::kForestPeering, Topic::kForestAdvert,  Topic::kForestRoutes,  Topic::kForestOffer,
                             Topic::kPlanInput,     Topic::kPlanOutput,    Topic::kForestCatalog, Topic::kHubElection,
                             Topic::kAudiencePlan,  Topic::kAudienceReport};
constexpr size_t kMaxMessageCount = 60;

void advance_forest(Forest& forest, TimePoint now, uint32_t frame_number) {
  forest.set_site_capacity(BitRate::from_mbps(40), BitRate::from_mbps(60));
  for (const SiteId neighbor : kNeighbors) {
    forest.set_neighbor_path(now, neighbor,
                             {.one_way_delay = 20ms, .capacity = BitRate::from_mbps(35), .last_receive_time = now});
  }
  forest.record_frame(now, kSite, {{kSite, 0}, frame_number, now, 125000});
  forest.record_frame(now, kNeighbors[0], {{kNeighbors[0], 0}, frame_number, now - 30ms, 125000});
  forest.advance(now);
}

void run_input(ByteSpan input) {
  if (input.empty()) return;
  IdleForestListener listener;
  const auto policy = static_cast<Policy>(input[0] % (static_cast<int>(Policy::kPlanned) + 1));
  Forest forest({.site = kSite, .policy = policy, .baseline_factory = make_baseline_policy}, listener);
  TimePoint now(1s);
  input = input.subspan(1);
  forest.load_snapshot(now, input);
  forest.set_views(
      now, {{.streams = {{{kNeighbors[0], 0}, 1}, {{kNeighbors[1], 0}, 0.5F}}, .accepts_partial_frames = true}});
  for (uint32_t count = 0; count < kMaxMessageCount; ++count) {
    advance_forest(forest, now, count);
    if (input.size() < 3) break;
    const SiteId neighbor = kNeighbors.at(input[0] % kNeighbors.size());
    const ByteSpan message = input.subspan(3, std::min<size_t>(input[2], input.size() - 3));
    if (input[1] == UINT8_MAX) {
      forest.remove_neighbor(neighbor);
    } else {
      forest.receive_message(now, neighbor, kTopics.at(input[1] % kTopics.size()), message);
    }
    now += 2ms + (input[0] * 1ms);
    input = input.subspan(3 + message.size());
  }
  static_cast<void>(forest.save_snapshot());
}

}  // namespace
}  // namespace viewcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::run_input({data, size});
  return 0;
}
