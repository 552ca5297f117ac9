#include "core/gateway/revocation_service.h"

#include <ranges>

namespace viewcast {

void RevocationService::add_peer(TimePoint now, PeerId peer) {
  send_lists(now, peer);
  if (context_.peers.at(peer).kind == PeerKind::kRemoteGateway) return;
  connected_members_[peer] = {.credential = context_.transport.get_session_table().get_credential(peer)};
}

void RevocationService::remove_peer(PeerId peer) {
  const auto member = connected_members_.extract(peer);
  if (!member) return;
  const Identity& identity = member.mapped().credential.identity;
  absent_members_.erase(identity);
  if (absent_members_.size() < kMaxAbsentMemberCount) absent_members_.emplace(identity, member.mapped());
}

void RevocationService::receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes) {
  if (topic == Topic::kRevocationList) {
    update_list(now, bytes);
  } else if (topic == Topic::kDivergentRevocationLists) {
    if (security_.update_divergent_lists(bytes)) broadcast_lists(now);
  } else if (const auto member = connected_members_.find(peer); member != connected_members_.end()) {
    member->second.digest = context_.parse_message<RevocationDigest>(bytes).value_or(RevocationDigest{});
  }
}

bool RevocationService::update_list(TimePoint now, ByteSpan signed_list) {
  if (!security_.update_revocation_list(signed_list)) return false;
  broadcast_lists(now);
  return true;
}

void RevocationService::send_lists(TimePoint now, PeerId peer) {
  const ByteSpan signed_list = security_.get_revocation_list();
  if (signed_list.empty()) return;
  context_.transport.set_state(now, peer, Topic::kRevocationList, signed_list, false);
  if (context_.peers.at(peer).kind == PeerKind::kSibling) {
    context_.send_state(now, peer, Topic::kRevocationDigest, security_.get_revocations().get_digest(), false);
  }
  if (security_.count_sendable_lists() < 2) return;
  context_.transport.set_state(now, peer, Topic::kDivergentRevocationLists, security_.encode_divergent_lists(), false);
}

void RevocationService::broadcast_lists(TimePoint now) {
  for (const PeerId peer : std::views::keys(context_.peers)) send_lists(now, peer);
}

std::vector<std::string> RevocationService::list_unconfirmed_local_members(const GatewayStatus& gateway) const {
  const auto lacks_list = [this](const Member& member) {
    return member.digest.lacks_serials_of(security_.get_revocations().get_digest()) &&
           !security_.is_revoked(member.credential);
  };
  std::map<Identity, bool> is_unconfirmed;
  for (const Member& member : std::views::values(connected_members_)) {
    is_unconfirmed[member.credential.identity] |= lacks_list(member);
  }
  for (const auto& [identity, member] : absent_members_) is_unconfirmed.try_emplace(identity, lacks_list(member));
  const std::string& site_name = security_.get_identity().site_name;
  for (const SiblingStatus& sibling : gateway.siblings) {
    is_unconfirmed.try_emplace({Role::kGateway, site_name, sibling.gateway_index}, true);
  }
  for (const CameraStatus& camera : gateway.cameras) {
    is_unconfirmed.try_emplace({Role::kCamera, site_name, camera.camera_index}, true);
  }
  std::vector<std::string> names;
  for (const auto& [identity, is_listed] : is_unconfirmed) {
    if (is_listed) names.push_back(format_identity(identity));
  }
  return names;
}

RevocationStatus RevocationService::get_status(const GatewayStatus& gateway, const SiteDirectory& directory) const {
  const RevocationSet& revocations = security_.get_revocations();
  RevocationStatus status{.list_version = revocations.get_lists().empty() ? 0 : revocations.get_lists()[0].version};
  status.is_gateway_revoked = security_.is_revoked({security_.get_identity(), security_.get_serial()});
  if (revocations.get_serials().empty()) return status;
  std::vector<std::string>& names = status.unconfirmed_members;
  for (const SiteDirectory::Entry& entry : std::views::values(directory.get_entries())) {
    if (entry.stamp.site == context_.site || entry.is_removed) continue;
    if (!entry.record.revocation_digest.lacks_serials_of(revocations.get_digest())) continue;
    names.push_back("site " + entry.record.layout.site_name);
  }
  for (const std::string& site_name : gateway.unknown_site_names) names.push_back("site " + site_name);
  std::ranges::move(list_unconfirmed_local_members(gateway), std::back_inserter(names));
  status.unconfirmed_member_count = static_cast<uint32_t>(names.size());
  names.resize(std::min(names.size(), RevocationStatus::kMaxNameCount));
  return status;
}

}  // namespace viewcast
