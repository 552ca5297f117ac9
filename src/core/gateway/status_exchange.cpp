#include "core/gateway/status_exchange.h"

#include <algorithm>
#include <ranges>

namespace viewcast {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kMinRequestInterval = 1s;
constexpr Duration kMaxRequestInterval = 1h;
constexpr Duration kMinAnswerInterval = 400ms;
// A relay answers without the reports that have not arrived by then.
constexpr Duration kRelayTimeout = 700ms;
constexpr Duration kReportGracePeriod = 4s;
constexpr uint8_t kMaxRelayCount = 4;
constexpr size_t kMaxRelayedSiteCount = (kMaxEventSize - 32) / sizeof(SiteId);
// The rest of a state value is left for the encoding of the counts.
constexpr size_t kMaxReportSize = kMaxStateSize - (4 * kMaxSiteCount);

}  // namespace

StatusExchange::StatusExchange(GatewayContext& context, const NeighborTable& neighbors)
    : context_(context), neighbors_(neighbors), poll_timer_(kPollInterval) {}

void StatusExchange::request_statuses(TimePoint now, Duration interval) {
  if (context_.is_serving()) return send_requests(now, find_next_hops(), interval, kMaxRelayCount);
  if (now < sibling_request_time_ + kMinAnswerInterval && interval >= sibling_interval_) return;
  sibling_request_time_ = now;
  sibling_interval_ = interval;
  const ByteVector request = encode_message(StatusRequest{.interval = interval, .needs_history = needs_history_});
  for (const PeerId peer : std::views::keys(context_.peers)) {
    if (is_sibling(peer)) context_.transport.send_event(now, peer, Topic::kStatusRequest, request);
  }
}

// A breadth-first search over the links that the reports list.
std::map<SiteId, PeerId> StatusExchange::find_next_hops() const {
  std::map<SiteId, PeerId> next_hops;
  std::vector<SiteId> queue = neighbors_.get_linked_sites();
  for (const SiteId site : queue) next_hops[site] = neighbors_.get_link_peer(site);
  for (size_t index = 0; index < queue.size() && queue.size() < kMaxSiteCount; ++index) {
    const auto entry = sites_.find(queue[index]);
    if (entry == sites_.end()) continue;
    const std::optional<GatewayStatus>& status = entry->second.status;
    if (!status) continue;
    for (const SiteStatus& other : status->sites) {
      if (!other.link || other.site == context_.site) continue;
      if (next_hops.try_emplace(other.site, next_hops.at(entry->first)).second) queue.push_back(other.site);
    }
  }
  return next_hops;
}

void StatusExchange::send_requests(TimePoint now, const std::map<SiteId, PeerId>& next_hops, Duration interval,
                                   uint8_t hop_limit) {
  std::map<PeerId, std::vector<SiteId>> relayed_sites_by_peer;
  for (const auto& [site_id, peer] : next_hops) {
    Site& site = sites_[site_id];
    if (now + kPollInterval < site.request_time + interval) continue;
    std::vector<SiteId>& relayed_sites = relayed_sites_by_peer[peer];
    if (context_.peers.at(peer).site != site_id) {
      if (relayed_sites.size() == kMaxRelayedSiteCount) continue;
      relayed_sites.push_back(site_id);
    }
    site.next_hop = peer;
    site.request_time = now;
    site.interval = interval;
  }
  for (auto& [peer, relayed_sites] : relayed_sites_by_peer) {
    const StatusRequest request{
        .interval = interval, .relayed_sites = std::move(relayed_sites), .hop_limit = hop_limit};
    context_.transport.send_event(now, peer, Topic::kStatusRequest, encode_message(request));
  }
}

void StatusExchange::receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes) {
  latest_time_ = now;
  if (topic == Topic::kStatusRequest) {
    if (auto request = context_.parse_message<StatusRequest>(bytes)) receive_request(now, peer, std::move(*request));
  } else if (auto report = context_.parse_message<StatusReport>(bytes)) {
    receive_report(now, peer, std::move(*report));
  }
}

void StatusExchange::receive_request(TimePoint now, PeerId peer, StatusRequest request) {
  const Duration interval = std::clamp(request.interval, kMinRequestInterval, kMaxRequestInterval);
  if (is_sibling(peer)) {
    if (context_.is_serving()) request_statuses(now, interval);
  } else if (request.hop_limit > 0 && !request.relayed_sites.empty()) {
    std::map<SiteId, PeerId> next_hops = find_next_hops();
    std::erase_if(next_hops,
                  [&](const auto& hop) { return std::ranges::count(request.relayed_sites, hop.first) == 0; });
    send_requests(now, next_hops, interval, std::min(request.hop_limit, kMaxRelayCount) - 1);
  }
  Requester& requester = requesters_[peer];
  // Sites become due one by one, so a request that names none must not cancel an unanswered one.
  if (requester.request_time == kNever || !request.relayed_sites.empty()) requester.request = std::move(request);
  requester.request_time = std::min(requester.request_time, now);
}

void StatusExchange::receive_report(TimePoint now, PeerId peer, StatusReport report) {
  const bool is_from_sibling = is_sibling(peer);
  if (is_from_sibling && report.history && std::exchange(needs_history_, false)) {
    const Duration offset = context_.transport.to_local_time(peer, report.send_time) - report.send_time;
    sibling_history_ = {.bytes = std::move(*report.history), .clock_offset = offset};
  }
  for (const ByteVector& bytes : report.statuses) {
    auto status = context_.parse_message<GatewayStatus>(bytes);
    if (!status) continue;
    const SiteId site_id = make_site_id(status->site_name);
    if (is_from_sibling && sites_.size() < kMaxSiteCount) sites_[site_id].interval = sibling_interval_;
    const auto entry = sites_.find(site_id);
    if (entry == sites_.end() || (!is_from_sibling && entry->second.next_hop != peer)) continue;
    Site& site = entry->second;
    status->report_age = std::clamp(status->report_age, Duration(), kMaxRequestInterval);
    site.receive_time = now;
    site.expiry_time = now - status->report_age + site.interval + kReportGracePeriod;
    site.status = std::move(status);
  }
}

bool StatusExchange::advance(TimePoint now) {
  latest_time_ = now;
  if (!poll_timer_.poll_expiry(now)) return false;
  if (context_.is_serving()) sites_.erase(context_.site);
  for (Site& site : std::views::values(sites_)) {
    if (now > site.expiry_time) site.status.reset();
  }
  std::erase_if(sites_, [now](const auto& entry) {
    const Site& site = entry.second;
    return !site.status && now > site.request_time + site.interval + kReportGracePeriod;
  });
  return std::ranges::any_of(requesters_, [&](const auto& entry) { return is_answer_due(now, entry.second); });
}

bool StatusExchange::is_answer_due(TimePoint now, const Requester& requester) const {
  if (requester.request_time == kNever || now < requester.answer_time + kMinAnswerInterval) return false;
  const auto is_awaited = [this](SiteId site) {
    const auto entry = sites_.find(site);
    return entry != sites_.end() && entry->second.receive_time < entry->second.request_time;
  };
  return now >= requester.request_time + kRelayTimeout ||
         std::ranges::none_of(requester.request.relayed_sites, is_awaited);
}

Duration StatusExchange::get_remote_silence(TimePoint now) const {
  std::optional<TimePoint> receive_time;
  for (const auto& [peer, entry] : context_.peers) {
    if (entry.kind != PeerKind::kRemoteGateway) continue;
    receive_time = std::max(receive_time.value_or(kDistantPast), context_.transport.get_last_receive_time(peer));
  }
  return now - std::min(now, receive_time.value_or(now));
}

GatewayStatus StatusExchange::extend_status(GatewayStatus status) const {
  if (extension_) extension_(status);
  return status;
}

void StatusExchange::send_status(TimePoint now, GatewayStatus status) {
  const ByteVector own_status = encode_message(extend_status(std::move(status)));
  for (auto& [peer, requester] : requesters_) {
    if (!is_answer_due(now, requester)) continue;
    context_.send_state(now, peer, Topic::kStatusReport, make_report(peer, requester, own_status), false);
    requester = {.answer_time = now};
  }
}

StatusReport StatusExchange::make_report(PeerId peer, const Requester& requester, const ByteVector& own_status) const {
  StatusReport report{.send_time = latest_time_};
  if (is_sibling(peer) && requester.request.needs_history) report.history = history_;
  if (!context_.is_serving()) return report;
  size_t report_size = report.history ? history_.size() : 0;
  const auto add_status = [&](ByteVector bytes) {
    if (report_size + bytes.size() > kMaxReportSize) return;
    report_size += bytes.size();
    report.statuses.push_back(std::move(bytes));
  };
  add_status(own_status);
  for (const auto& [site_id, site] : sites_) {
    const bool is_requested = is_sibling(peer) ? site.receive_time >= requester.answer_time
                                               : std::ranges::count(requester.request.relayed_sites, site_id) > 0;
    if (site.status && is_requested) add_status(encode_message(add_age(*site.status, site.receive_time)));
  }
  return report;
}

GatewayStatus StatusExchange::add_age(GatewayStatus status, TimePoint receive_time) const {
  status.report_age += latest_time_ - receive_time;
  return status;
}

std::vector<GatewayStatus> StatusExchange::get_remote_statuses() const {
  std::vector<GatewayStatus> statuses;
  for (const Site& site : std::views::values(sites_)) {
    if (site.status) statuses.push_back(add_age(*site.status, site.receive_time));
  }
  return statuses;
}

}  // namespace viewcast
