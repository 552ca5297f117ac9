#include "core/forest/forest_network.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "lab/baselines/baseline_policies.h"

namespace viewcast::testing {
namespace {

constexpr Duration kStep = 5ms;
constexpr Duration kFramePeriod = ForestConfig().frame_period;
constexpr uint32_t kFrameSize = 125000;

BitRate get_capacity(double track_count) {
  return BitRate::from_transfer(kFrameSize, kFramePeriod) * (track_count + 0.5);
}

TrackId get_track(const std::string& name) {
  return make_track_id(parse_stream_name(name).value_or(StreamId()), 0);
}

}  // namespace

struct ForestNetwork::Site final : ForestListener {
  Site(ForestNetwork& owner, const std::string& site_name) : network(owner), name(site_name), id(make_site_id(name)) {
    start_forest();
  }

  void start_forest() {
    forest = std::make_unique<Forest>(ForestConfig{.site = id,
                                                   .policy = network.policy_,
                                                   .baseline_factory = make_baseline_policy,
                                                   .seed = network.random_.draw_bits()},
                                      *this);
  }

  void send_state(TimePoint now, SiteId neighbor, Topic topic, ByteSpan value, bool /*is_urgent*/) override {
    const auto entry = network.links_.find({id, neighbor});
    if (entry == network.links_.end()) return;
    Link& link = entry->second;
    if (topic == Topic::kForestPeering) ++link.peering_count;
    const Duration jitter = from_seconds(network.random_.draw_uniform(0, to_seconds(network.message_jitter_)));
    link.last_message_time = std::max(link.last_message_time, now + link.delay + jitter);
    network.events_.emplace(link.last_message_time, [&owner = network, sender = id, neighbor, topic,
                                                     message = ByteVector(value.begin(), value.end())] {
      if (!owner.links_.contains({sender, neighbor})) return;
      EXPECT_TRUE(owner.sites_.at(neighbor)->forest->receive_message(owner.now_, sender, topic, message));
    });
  }

  void on_child_added(TimePoint now, TrackId track, const ChildEdge& edge, Duration max_cached_age) override {
    ++network.edge_change_count_;
    for (const auto& [number, info] : frames[track]) {
      if (now - info.capture_time < max_cached_age) network.send_frame(*this, edge.child, info);
    }
  }
  void on_child_removed(TimePoint /*now*/, TrackId /*track*/, SiteId /*child*/) override {
    ++network.edge_change_count_;
  }
  void on_track_state_changed(TimePoint /*now*/, TrackId /*track*/, StreamState /*state*/) override {}
  void request_neighbor(TimePoint /*now*/, SiteId /*site*/) override {}

  ForestNetwork& network;
  std::string name;
  SiteId id;
  double uplink_count = 0;
  double downlink_count = 0;
  uint16_t camera_count = 0;
  std::vector<ViewDemand> views;
  std::map<TrackId, std::map<uint32_t, FrameInfo>> frames;
  std::unique_ptr<Forest> forest;
};

ForestNetwork::ForestNetwork(Policy policy, uint64_t seed) : policy_(policy), random_(seed) {}

ForestNetwork::~ForestNetwork() = default;

ForestNetwork::Site& ForestNetwork::get_site(const std::string& name) const {
  return *sites_.at(make_site_id(name));
}

void ForestNetwork::add_site(const std::string& name, double uplink_count, uint16_t camera_count,
                             double downlink_count) {
  Site& site = *(sites_[make_site_id(name)] = std::make_unique<Site>(*this, name));
  site.uplink_count = uplink_count;
  site.downlink_count = downlink_count;
  site.camera_count = camera_count;
}

void ForestNetwork::set_uplink(const std::string& name, double uplink_count) {
  get_site(name).uplink_count = uplink_count;
}

void ForestNetwork::set_link(const std::string& first, const std::string& second, Duration delay, double track_count) {
  for (const auto& [sender, receiver] : {std::pair(first, second), std::pair(second, first)}) {
    Link& link = links_[{make_site_id(sender), make_site_id(receiver)}];
    link.delay = delay;
    link.track_count = track_count;
  }
}

void ForestNetwork::link_all_sites(Duration delay) {
  for (const auto& [first_id, first] : sites_) {
    for (const auto& [second_id, second] : sites_) {
      if (first_id < second_id) set_link(first->name, second->name, delay);
    }
  }
}

void ForestNetwork::remove_site(const std::string& name) {
  const SiteId id = make_site_id(name);
  sites_.erase(id);
  std::erase_if(links_, [&](const auto& entry) { return entry.first.first == id || entry.first.second == id; });
  for (const auto& [other_id, other] : sites_) other->forest->remove_neighbor(id);
}

void ForestNetwork::stop_cameras(const std::string& name) {
  get_site(name).camera_count = 0;
}

void ForestNetwork::fail_over(const std::string& name) {
  Site& site = get_site(name);
  const ByteVector snapshot = site.forest->save_snapshot();
  site.start_forest();
  EXPECT_TRUE(site.forest->load_snapshot(now_, snapshot));
  site.forest->set_views(now_, site.views);
  for (const auto& [other_id, other] : sites_) other->forest->reset_neighbor_session(now_, site.id);
}

void ForestNetwork::set_demand(const std::string& name, const std::map<std::string, float>& weights) {
  Site& site = get_site(name);
  ViewDemand view{.accepts_partial_frames = true};
  for (const auto& [track, weight] : weights) view.streams.push_back({get_track(track).get_stream(), weight});
  std::ranges::stable_sort(view.streams, std::greater(), &StreamDemand::weight);
  site.views = {view};
  site.forest->set_views(now_, site.views);
}

void ForestNetwork::run_for(Duration duration) {
  for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) run_step();
}

void ForestNetwork::run_step() {
  for (const auto& [ends, link] : links_) {
    sites_.at(ends.first)
        ->forest->set_neighbor_path(
            now_, ends.second,
            {.one_way_delay = link.delay, .capacity = get_capacity(link.track_count), .last_receive_time = now_});
  }
  while (!events_.empty() && events_.begin()->first <= now_) events_.extract(events_.begin()).mapped()();
  if (now_ >= capture_time_) {
    for (const auto& [id, site] : sites_) {
      for (uint16_t index = 0; index < site->camera_count; ++index) {
        receive_frame(*site, id, {{id, index}, frame_number_, capture_time_, kFrameSize});
      }
    }
    capture_time_ += kFramePeriod;
    ++frame_number_;
  }
  for (const auto& [id, site] : sites_) {
    site->forest->set_site_capacity(get_capacity(site->uplink_count), get_capacity(site->downlink_count));
    site->forest->advance(now_);
  }
  check_loops();
}

void ForestNetwork::receive_frame(Site& site, SiteId sender, const FrameInfo& info) {
  if (now_ - info.capture_time > ForestConfig().deadline ||
      !site.frames[info.track].emplace(info.frame_number, info).second)
    return;
  site.forest->record_frame(now_, sender, info);
  for (const ChildEdge& edge : site.forest->get_children(info.track)) send_frame(site, edge.child, info);
}

void ForestNetwork::send_frame(const Site& site, SiteId child, const FrameInfo& info) {
  const auto link = links_.find({site.id, child});
  if (link == links_.end()) return;
  events_.emplace(now_ + link->second.delay, [this, sender = site.id, child, info] {
    if (links_.contains({sender, child})) receive_frame(*sites_.at(child), sender, info);
  });
}

void ForestNetwork::check_loops() {
  std::map<std::pair<TrackId, SiteId>, TreeNodeStatus> nodes;
  for (const auto& [id, site] : sites_) {
    for (TreeNodeStatus& node : site->forest->get_tree_nodes()) nodes[{node.track, id}] = std::move(node);
  }
  for (const auto& [key, first_node] : nodes) {
    SiteId site = key.second;
    for (size_t depth = 0; depth <= sites_.size(); ++depth) {
      const auto parent = nodes.find({key.first, nodes.at({key.first, site}).parent});
      if (parent == nodes.end() || std::ranges::count(parent->second.children, site) == 0) break;
      site = parent->first.second;
      has_seen_loop_ |= depth == sites_.size();
    }
  }
}

StreamState ForestNetwork::get_state(const std::string& name, const std::string& track) const {
  return get_site(name).forest->get_track_state(get_track(track));
}

std::string ForestNetwork::get_parent(const std::string& name, const std::string& track) const {
  const auto parent = sites_.find(get_site(name).forest->get_parent(get_track(track)));
  return parent == sites_.end() ? "" : parent->second->name;
}

size_t ForestNetwork::count_copies(const std::string& name) const {
  size_t copy_count = 0;
  for (const TreeNodeStatus& node : get_site(name).forest->get_tree_nodes()) copy_count += node.children.size();
  return copy_count;
}

size_t ForestNetwork::count_peering_messages(const std::string& sender, const std::string& receiver) const {
  return links_.at({make_site_id(sender), make_site_id(receiver)}).peering_count;
}

size_t ForestNetwork::count_nodes(const std::string& name) const {
  return get_site(name).forest->get_tree_nodes().size();
}

size_t ForestNetwork::count_frames(const std::string& name, const std::string& track) const {
  return get_site(name).frames[get_track(track)].size();
}

}  // namespace viewcast::testing
