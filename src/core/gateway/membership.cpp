#include "core/gateway/membership.h"

#include <ranges>

#include "core/privacy/access_control.h"

namespace viewcast {
namespace {

constexpr Duration kPublishInterval = 200ms;
constexpr Duration kPullTimeout = 1s;

// Leaves out the sites that do not fit one message, and those for which is_included(site) is false.
ByteVector encode_space_layout(const SiteDirectory& directory, const auto& is_included) {
  SpaceLayout layout;
  size_t encoded_size = 0;
  for (const auto& [site, entry] : directory.get_entries()) {
    if (entry.record.has_left || !is_included(site) || encoded_size + entry.bytes.size() > kMaxStateSize) continue;
    encoded_size += entry.bytes.size();
    layout.sites.push_back(entry.record.layout);
  }
  return encode_message(layout);
}

SiteRecord make_own_record(const GatewayConfig& config, const AirState& air_state) {
  return {.layout = config.layout,
          .addresses = config.public_addresses,
          .frames_per_second = config.frames_per_second,
          .deadline = config.deadline,
          .air_state = air_state};
}

}  // namespace

Membership::Membership(GatewayContext& context, const AirState& air_state, uint64_t seed)
    : context_(context),
      air_state_(air_state),
      random_(seed),
      directory_(make_own_record(context.config, air_state)),
      published_digest_(directory_.get_digest()),
      publish_timer_(kPublishInterval) {}

KnownSites Membership::list_known_sites() const {
  KnownSites known;
  for (const auto& [site, entry] : directory_.get_entries()) {
    if (site == context_.site || entry.is_removed) continue;
    known.sites.push_back({.site_name = entry.record.layout.site_name, .removal_ids = entry.record.removal_ids});
  }
  std::ranges::move(list_former_sites(), std::back_inserter(known.sites));
  return known;
}

std::vector<KnownSite> Membership::list_former_sites() const {
  std::vector<KnownSite> sites = former_sites_.sites;
  std::erase_if(sites, [this](const KnownSite& former) {
    const SiteId site = make_site_id(former.site_name);
    const PeerCredential credential{{.site_name = former.site_name, .index = former.gateway_index}, former.serial};
    return directory_.get_entries().contains(site) ||
           has_unlisted_record(security_.get_revocations().get_serials(), make_removal_record_name(site),
                               former.removal_ids) ||
           (former.serial != CredentialSerial::kNone && security_.is_revoked(credential));
  });
  return sites;
}

void Membership::add_partner(TimePoint now, PeerId peer) {
  partners_.insert(peer);
  send_directory_state(now, peer);
  is_pull_due_ = true;
}

void Membership::remove_partner(PeerId peer) {
  partners_.erase(peer);
}

void Membership::remove_peer(PeerId peer) {
  partners_.erase(peer);
  digests_.erase(peer);
  layout_viewers_.erase(peer);
}

void Membership::receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes) {
  if (topic == Topic::kSiteRecord) {
    if (!is_claimant_departure(peer, bytes)) merge_record(bytes);
  } else if (topic == Topic::kDirectoryDigest) {
    if (const auto digest = context_.parse_message<DirectoryDigest>(bytes)) digests_[peer] = {.hash = digest->hash};
    is_pull_due_ = true;
  } else if (topic == Topic::kDirectoryRequest) {
    if (const auto request = context_.parse_message<DirectoryRequest>(bytes)) {
      context_.send_state(now, peer, Topic::kDirectoryResponse, directory_.answer_request(*request), false);
    }
  } else if (topic == Topic::kDirectoryResponse) {
    if (const auto response = context_.parse_message<DirectoryResponse>(bytes)) receive_response(peer, *response);
  } else if (!bytes.empty() && bytes.front() != 0) {
    layout_viewers_.try_emplace(peer, false);
    is_layout_due_ = true;
  } else {
    layout_viewers_.erase(peer);
  }
}

// A stopping gateway that receives from no sibling announces that its site leaves, even if that sibling serves the
// link.
bool Membership::is_claimant_departure(PeerId peer, ByteSpan record_bytes) const {
  if (partners_.contains(peer)) return false;
  const auto record = decode_message<SiteRecord>(record_bytes);
  const SiteId site = context_.peers.at(peer).site;
  return record && record->has_left &&
         std::ranges::any_of(partners_, [&](PeerId partner) { return context_.peers.at(partner).site == site; });
}

void Membership::merge_record(ByteSpan bytes) {
  const auto record = context_.parse_message<SiteRecord>(bytes);
  if (!record) return;
  // Siblings with different files must not outbid each other: only the active one speaks for the site.
  if (!context_.is_serving() && make_site_id(record->layout.site_name) == context_.site) return;
  if (!directory_.merge_record(bytes)) ++context_.rejections.malformed_message_count;
}

void Membership::receive_response(PeerId peer, const DirectoryResponse& response) {
  for (const ByteVector& record : response.records) merge_record(record);
  if (peer != pull_.peer || response.request_id != pull_.request_id) return;
  if (response.is_complete) mark_absorbed(pull_.hash);
  pull_.timeout_time = kDistantPast;
}

void Membership::mark_absorbed(uint64_t hash) {
  for (PeerDigest& digest : std::views::values(digests_)) digest.is_absorbed |= digest.hash == hash;
}

void Membership::update_own_record() {
  SiteRecord record = make_own_record(context_.config, air_state_);
  const RevocationSet& revocations = security_.get_revocations();
  record.revocation_digest = revocations.get_digest();
  // A valid gateway disproves a removal record, which is then older than its credential or from an incomplete ledger.
  if (!security_.is_revoked({security_.get_identity(), security_.get_serial()})) {
    record.removal_ids = list_current_records(revocations.get_serials(), make_removal_record_name(context_.site));
  }
  directory_.set_own_record(std::move(record));
}

void Membership::leave_space(TimePoint now) {
  directory_.mark_own_site_left();
  publish_directory(now);
}

void Membership::apply_revocations() {
  const uint64_t version = security_.get_revocation_version();
  const bool has_new_list = std::exchange(applied_revocation_version_, version) != version;
  const SerialSet& serials = security_.get_revocations().get_serials();
  if (serials.empty() || (!has_new_list && directory_.get_digest().hash == applied_directory_hash_)) return;
  if (has_new_list) update_own_record();
  directory_.apply_removal_records(serials);
  applied_directory_hash_ = directory_.get_digest().hash;
}

void Membership::advance(TimePoint now) {
  apply_revocations();
  if (is_pull_due_ && now >= pull_.timeout_time) pull_records(now);
  if (directory_.get_digest().hash != published_digest_.hash && publish_timer_.poll_expiry(now)) publish_directory(now);
  if (is_layout_due_ && context_.is_serving()) send_layouts(now);
}

void Membership::pull_records(TimePoint now) {
  mark_absorbed(directory_.get_digest().hash);
  std::vector<PeerId> candidates;
  for (const auto& [peer, digest] : digests_) {
    if (!digest.is_absorbed && partners_.contains(peer)) candidates.push_back(peer);
  }
  is_pull_due_ = !candidates.empty();
  if (candidates.empty()) return;
  const PeerId peer = candidates[random_.draw_index(candidates.size())];
  pull_ = {.peer = peer,
           .request_id = pull_.request_id + 1,
           .hash = digests_.at(peer).hash,
           .timeout_time = now + kPullTimeout};
  const DirectoryRequest request{.request_id = pull_.request_id, .stamps = directory_.get_stamps()};
  context_.send_state(now, peer, Topic::kDirectoryRequest, request, false);
}

void Membership::publish_directory(TimePoint now) {
  published_digest_ = directory_.get_digest();
  for (const PeerId peer : partners_) send_directory_state(now, peer);
  for (bool& has_current_layout : std::views::values(layout_viewers_)) has_current_layout = false;
  is_layout_due_ = !layout_viewers_.empty();
}

void Membership::send_directory_state(TimePoint now, PeerId peer) {
  context_.send_state(now, peer, Topic::kDirectoryDigest, published_digest_, false);
  if (context_.peers.at(peer).kind == PeerKind::kRemoteGateway) {
    context_.send_state(now, peer, Topic::kSiteRecord, directory_.get_own_record(), false);
  }
}

void Membership::send_layouts(TimePoint now) {
  is_layout_due_ = false;
  const ByteVector layout = encode_space_layout(directory_, [](SiteId /*site*/) { return true; });
  for (auto& [peer, has_current_layout] : layout_viewers_) {
    if (std::exchange(has_current_layout, true)) continue;
    const bool is_limited = !context_.peers.at(peer).identity.limits.site_names.empty();
    const auto is_permitted = [this, viewer = peer](SiteId site) {
      return context_.access->is_permitted(viewer, site);
    };
    context_.transport.set_state(now, peer, Topic::kSpaceLayout,
                                 is_limited ? encode_space_layout(directory_, is_permitted) : layout, false);
  }
}

}  // namespace viewcast
