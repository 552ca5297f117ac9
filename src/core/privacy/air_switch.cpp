#include "core/privacy/air_switch.h"

#include <ranges>

#include "core/wire/data_messages.h"

namespace viewcast {
namespace {

std::string format_source(const Peer& publisher) {
  return publisher.kind == PeerKind::kCamera
             ? format_camera_source(publisher.identity.index)
             : "track-" + make_data_track_id(publisher.identity.site_name, publisher.identity.viewer_name).name;
}

bool is_closed(const std::optional<AirReport>& report) {
  return report && report->phase == ProcessPhase::kClosed;
}

}  // namespace

AirSwitch::AirSwitch(GatewayContext& context, uint64_t issuer_id) : context_(context), issuer_id_(issuer_id) {
  if (!context.config.starts_off_air) replica_.add_on_command(kDistantPast, std::nullopt);
  announced_state_ = get_state();
}

void AirSwitch::add_peer(TimePoint now, PeerId peer) {
  const PeerKind kind = context_.peers.at(peer).kind;
  if (kind == PeerKind::kViewer || kind == PeerKind::kRemoteGateway) return;
  reports_.try_emplace(peer);
  send_report(now, peer);
}

void AirSwitch::remove_peer(PeerId peer) {
  const auto report = reports_.extract(peer);
  const Peer& entry = context_.peers.at(peer);
  if (entry.kind != PeerKind::kTrack) return;
  if (is_closed(report.mapped())) {
    lost_tracks_.erase(format_source(entry));
  } else if (lost_tracks_.size() < kMaxDataTrackCount) {
    lost_tracks_.insert(format_source(entry));
  }
}

void AirSwitch::advance(TimePoint now, ProcessPhase phase) {
  if (std::exchange(phase_, phase) != phase || sent_revision_ != replica_.get_revision()) send_reports(now);
}

void AirSwitch::receive_report(TimePoint now, PeerId peer, ByteSpan bytes) {
  auto report = context_.parse_message<AirReport>(bytes);
  if (!report) return;
  if (replica_.merge_report(now, *report)) {
    reports_.at(peer) = std::move(report);
  } else {
    ++context_.rejections.malformed_message_count;
  }
}

AirReceipt AirSwitch::apply_command(TimePoint now, bool is_off_air, std::optional<uint16_t> camera_index) {
  is_off_air ? replica_.add_off_command(now, issuer_id_, camera_index) : replica_.add_on_command(now, camera_index);
  send_reports(now);
  return {.history = replica_.get_history(), .is_off_air = is_off_air, .camera_index = camera_index};
}

bool AirSwitch::take_change() {
  if (announced_state_ == get_state()) return false;
  announced_state_ = get_state();
  return true;
}

std::optional<AirLedger> AirSwitch::take_unsaved_ledger() {
  if (std::exchange(saved_revision_, replica_.get_revision()) == replica_.get_revision() ||
      saved_ledger_ == replica_.get_history().ledger) {
    return std::nullopt;
  }
  saved_ledger_ = replica_.get_history().ledger;
  return saved_ledger_;
}

void AirSwitch::mark_stored(TimePoint now, AirLedger ledger) {
  stored_ledger_ = std::move(ledger);
  for (const PeerId peer : std::views::keys(reports_)) {
    if (context_.peers.at(peer).kind == PeerKind::kSibling) send_report(now, peer);
  }
}

bool AirSwitch::restore_ledger(TimePoint now, const AirLedger& ledger) {
  return replica_.merge_report(now, {.history = {.ledger = ledger}});
}

void AirSwitch::send_report(TimePoint now, PeerId peer) {
  AirReport report = replica_.make_report(now, phase_);
  report.is_stored = stored_ledger_ == report.history.ledger;
  context_.send_state(now, peer, Topic::kAirReport, report);
}

void AirSwitch::send_reports(TimePoint now) {
  sent_revision_ = replica_.get_revision();
  for (const PeerId peer : std::views::keys(reports_)) send_report(now, peer);
}

AirConfirmation AirSwitch::get_confirmation(const AirReceipt& receipt) const {
  std::set<std::string> unconfirmed_sources = list_expected_sources(receipt.camera_index);
  // The session of a publisher's previous process may still be open, so any session confirms for its source.
  std::map<std::string, bool> acknowledgements;
  for (const auto& [peer, report] : reports_) {
    const Peer& entry = context_.peers.at(peer);
    if (entry.kind == PeerKind::kSibling || is_closed(report)) continue;
    const std::string source = format_source(entry);
    if (receipt.camera_index && !unconfirmed_sources.contains(source)) continue;
    acknowledgements[source] |= report && report->history.includes_history(receipt.history);
  }
  AirConfirmation result{.is_stored = stored_ledger_.includes_ledger(receipt.history.ledger),
                         .unconfirmed_gateways = list_unconfirmed_gateways(receipt)};
  for (const auto& [source, is_acknowledged] : acknowledgements) {
    if (is_acknowledged) {
      unconfirmed_sources.erase(source);
      ++result.confirmed_source_count;
    } else {
      unconfirmed_sources.insert(source);
      ++result.pending_source_count;
    }
  }
  result.unconfirmed_sources.assign(unconfirmed_sources.begin(), unconfirmed_sources.end());
  return result;
}

std::vector<uint16_t> AirSwitch::list_unconfirmed_gateways(const AirReceipt& receipt) const {
  // While a gateway is being added, a sibling's index may lie beyond this gateway's site.gateways.
  size_t gateway_count = context_.config.site_gateways.size();
  std::set<size_t> confirmed_indexes{context_.config.gateway_index};
  for (const auto& [peer, report] : reports_) {
    const Peer& entry = context_.peers.at(peer);
    if (entry.kind != PeerKind::kSibling) continue;
    gateway_count = std::max<size_t>(gateway_count, entry.identity.index + 1);
    if (report && report->is_stored && report->history.includes_history(receipt.history)) {
      confirmed_indexes.insert(entry.identity.index);
    }
  }
  std::vector<uint16_t> indexes;
  for (size_t index = 0; index < gateway_count; ++index) {
    if (!confirmed_indexes.contains(index)) indexes.push_back(static_cast<uint16_t>(index));
  }
  return indexes;
}

std::set<std::string> AirSwitch::list_expected_sources(std::optional<uint16_t> camera_index) const {
  if (camera_index) return {format_camera_source(*camera_index)};
  std::set<std::string> sources = lost_tracks_;
  for (const CameraLayout& camera : context_.config.layout.cameras) {
    sources.insert(format_camera_source(camera.camera_index));
  }
  for (const uint16_t index : context_.expected_camera_indexes) sources.insert(format_camera_source(index));
  return sources;
}

}  // namespace viewcast
