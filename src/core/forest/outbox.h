// Sends the site's state to its neighbours.
//
// A new request, a release, a new verdict or a lost route leaves at once. The other changes of each topic are limited
// to a share of the uplink. Only neighbours with something to be told have a channel, so idle ones cost nothing.
#pragma once

#include <set>

#include "core/forest/site_state.h"
#include "core/forest/uplink_auction.h"

namespace viewcast {

// What the requests and answers for one neighbour imply for the link to it.
struct LinkUse {
  bool is_in_use = false;  // Both sides need fast heartbeats.
  BitRate unquoted_rate;   // Of the requests that the neighbour has not answered.
};

class Outbox {
 public:
  Outbox(const SiteState& site, const UplinkAuction& auction, ForestListener& listener)
      : site_(site), auction_(auction), listener_(listener) {}

  void send_changes(TimePoint now);
  // Calls visit(neighbor, use) for each neighbour with a channel, as of the last send_changes.
  void for_each_link_use(const auto& visit) const {
    for (const auto& [id, channel] : channels_) visit(id, channel.use);
  }
  // Call it after update_routes.
  void send_routes(TimePoint now, bool has_lost_route);
  // `neighbor` has asked for something.
  void open_channel(SiteId neighbor) { channels_.try_emplace(neighbor); }
  // Everything is sent to `neighbor` again.
  void reset_channel(SiteId neighbor) { channels_[neighbor] = {.is_new_session = true}; }
  void close_channel(SiteId neighbor) { channels_.erase(neighbor); }

 private:
  struct Channel {
    bool is_new_session = false;  // The neighbour may hold any earlier state, so empty values are sent too.
    LinkUse use;
    bool has_new_verdict = false;
    PeeringMessage peering;
    PeeringMessage sent_peering;
    TimePoint peering_time = kDistantPast;
    std::vector<SiteId> catalog_sites;
    uint64_t catalog_revision = 0;
    std::map<Topic, ByteVector> sent_values;
  };

  void collect_peerings();
  void report_demand(const TreeNode& node);
  void request_catalogs(std::set<SiteId> sources);
  // These return the bytes that they sent.
  size_t send_peering(TimePoint now, SiteId neighbor, Channel& channel);
  size_t send_offer(TimePoint now, SiteId id, Channel& channel);
  size_t send_catalogs(TimePoint now, SiteId id, Channel& channel);
  size_t send_advert(TimePoint now, SiteId id, Channel& channel, std::span<const AdvertEntry> entries);
  size_t send_value(TimePoint now, SiteId id, Channel& channel, Topic topic, ByteVector value, bool is_empty);
  [[nodiscard]] TimePoint get_next_send_time(TimePoint now, size_t sent_size) const;

  const SiteState& site_;
  const UplinkAuction& auction_;
  ForestListener& listener_;
  std::map<SiteId, Channel> channels_;
  TimePoint peering_time_ = kDistantPast;
  TimePoint offer_time_ = kDistantPast;
  TimePoint advert_time_ = kDistantPast;
  TimePoint catalog_time_ = kDistantPast;
  uint64_t catalog_withdrawal_count_ = 0;
  TimePoint routes_time_ = kDistantPast;
};

}  // namespace viewcast
