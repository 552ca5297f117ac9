#include "core/link/revocation_gate.h"

#include <algorithm>
#include <utility>

#include "core/base/error.h"

namespace viewcast {
namespace {

// Above every heartbeat interval between servers.
constexpr Duration kMaxPeerSilence = 1500ms;

bool is_server(Role role) {
  return role == Role::kGateway || role == Role::kEdge;
}

}  // namespace

RevocationGate::RevocationGate(PeerPath& path, ControlSender& sender, const SecurityProvider& security)
    : path_(path),
      sender_(sender),
      security_(security),
      is_between_servers_(is_server(security.get_identity().role) && is_server(path.get_role())) {}

void RevocationGate::follow_lists(TimePoint now, bool should_close) {
  if (!is_between_servers_ || security_.get_revocation_list().empty()) return;
  sender_.set_state(now, Topic::kServerRevocationDigest, encode_message(security_.get_revocations().get_digest()),
                    /*is_urgent=*/true);
  if (should_close && is_list_pending()) sender_.set_data_blocked(now, true);
}

bool RevocationGate::receive_state(Topic topic, ByteSpan value) {
  has_received_list_ |= topic == Topic::kRevocationList;
  if (!is_between_servers_ || topic != Topic::kServerRevocationDigest) return false;
  peer_digest_ = decode_message<RevocationDigest>(value);
  return true;
}

std::vector<RevocationGate::DeferredData> RevocationGate::advance(TimePoint now) {
  if (!is_between_servers_) return {};
  remove_expired_data(now);
  if (is_list_pending()) {
    if (sender_.has_list_timed_out(now) || now > path_.get_last_receive_time() + kMaxPeerSilence)
      sender_.set_data_blocked(now, true);
    return {};
  }
  sender_.set_data_blocked(now, false);
  return std::exchange(deferred_data_, {});
}

void RevocationGate::defer_frame(FramePointer frame, const SendOptions& options) {
  VIEWCAST_ASSERT(is_closed());
  deferred_data_.push_back({options.arrival_deadline, DeferredFrame{std::move(frame), options}});
}

void RevocationGate::defer_event(TimePoint now, Topic topic, ByteSpan bytes, bool is_redundant) {
  VIEWCAST_ASSERT(is_closed());
  deferred_data_.push_back({now + path_.get_context().config.deadline,
                            DeferredEvent{topic, ByteVector(bytes.begin(), bytes.end()), is_redundant}});
}

void RevocationGate::cancel_track(TrackId track) {
  std::erase_if(deferred_data_, [track](const DeferredData& data) {
    const auto* deferred = std::get_if<DeferredFrame>(&data.item);
    return deferred != nullptr && deferred->frame->get_info().track == track;
  });
}

bool RevocationGate::awaits_peer_list() const {
  return !has_received_list_ && peer_digest_ &&
         security_.get_revocations().get_digest().lacks_serials_of(*peer_digest_);
}

bool RevocationGate::is_list_pending() const {
  return sender_.has_unacknowledged_list() && peer_digest_ != security_.get_revocations().get_digest();
}

void RevocationGate::remove_expired_data(TimePoint now) {
  const auto first_unexpired =
      std::ranges::find_if(deferred_data_, [now](const DeferredData& data) { return data.expiry_time >= now; });
  const auto is_frame = [](const DeferredData& data) { return std::holds_alternative<DeferredFrame>(data.item); };
  if (const auto frame_count = std::count_if(deferred_data_.begin(), first_unexpired, is_frame); frame_count > 0)
    path_.get_context().statistics.count_drop(DropCause::kSendDeadline, frame_count);
  deferred_data_.erase(deferred_data_.begin(), first_unexpired);
}

}  // namespace viewcast
