#include "core/privacy/air_switch.h"

#include <ranges>

#include "core/wire/data_messages.h"

namespace viewcast {
namespace {

const ContactStatus kNoContact;

std::string format_source(const Peer& publisher) {
  return publisher.kind == PeerKind::kCamera
             ? format_camera_source(publisher.identity.index)
             : format_track_source(
                   make_data_track_id(publisher.identity.site_name, publisher.identity.viewer_name).name);
}

}  // namespace

AirSwitch::AirSwitch(GatewayContext& context, uint64_t issuer_id)
    : context_(context), issuer_id_(issuer_id), contact_(&kNoContact) {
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
  reports_.erase(peer);
}

void AirSwitch::advance(TimePoint now, ProcessPhase phase, const ContactStatus& contact) {
  contact_ = &contact;
  update_withheld_sources();
  if (std::exchange(phase_, phase) != phase || sent_revision_ != replica_.get_revision()) send_reports(now);
}

void AirSwitch::receive_report(TimePoint now, PeerId peer, ByteSpan bytes) {
  auto report = context_.parse_message<AirReport>(bytes);
  if (!report) return;
  if (replica_.merge_report(now, *report)) {
    if (Peer& entry = context_.peers.at(peer); entry.is_client()) {
      entry.is_closed = report->phase == ProcessPhase::kClosed;
      record_source(entry, *report);
    }
    const uint64_t query_number = report->query_number;
    const std::optional<AirReport> previous_report = std::exchange(reports_.at(peer), std::move(report));
    if (query_number != (previous_report ? previous_report->query_number : 0)) send_report(now, peer);
  } else {
    ++context_.rejections.malformed_message_count;
  }
}

void AirSwitch::record_source(const Peer& publisher, const AirReport& report) {
  const bool is_camera = publisher.kind == PeerKind::kCamera;
  const bool is_closed = publisher.is_closed;
  const bool dials_every_gateway = report.dialed_address_count >= context_.config.site_gateways.size();
  const bool is_configured = is_camera && std::ranges::count(context_.config.layout.cameras, publisher.identity.index,
                                                             &CameraLayout::camera_index) > 0;
  if (dials_every_gateway && !is_configured) announced_sources_.insert(format_source(publisher));
  if (is_closed && !is_camera) {
    sources_.erase(format_source(publisher));
    return;
  }
  sources_[format_source(publisher)] = {
      .state = is_closed ? SourceState::kClosed : SourceState::kOpen,
      .camera_index = is_camera ? std::optional(publisher.identity.index) : std::nullopt,
      .dials_every_gateway = dials_every_gateway};
  update_withheld_sources();
}

void AirSwitch::update_withheld_sources() {
  withheld_sources_.clear();
  const bool has_sibling = context_.config.site_gateways.size() > 1;
  if (!contact_->is_alone || last_on_time_ > contact_->last_contact_time ||
      (!has_sibling && !contact_->knows_other_site))
    return;
  // A process that has never had contact cannot tell which sources the peers have recorded for its predecessor.
  const bool has_lost_contact = contact_->last_contact_time != kDistantPast;
  for (const auto& [name, source] : sources_) {
    const bool is_unrecorded = announced_sources_.contains(name) && !contact_->recorded_source_names.contains(name);
    if (!source.dials_every_gateway || (has_lost_contact && is_unrecorded))
      withheld_sources_.emplace(name, source.camera_index);
  }
}

AirReceipt AirSwitch::apply_command(TimePoint now, bool is_off_air, std::optional<uint16_t> camera_index) {
  is_off_air ? replica_.add_off_command(now, issuer_id_, camera_index) : replica_.add_on_command(now, camera_index);
  if (!is_off_air) last_on_time_ = now;
  update_withheld_sources();
  send_reports(now);
  return {.history = replica_.get_history(), .is_off_air = is_off_air, .camera_index = camera_index};
}

bool AirSwitch::take_change() {
  if (announced_state_ == get_state() && announced_withheld_sources_ == withheld_sources_) return false;
  announced_withheld_sources_ = withheld_sources_;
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

Duration AirSwitch::get_join_delay() const {
  Duration max_delay{};
  if (!context_.is_serving()) return max_delay;
  for (const Peer& peer : std::views::values(context_.peers)) {
    if (peer.kind != PeerKind::kRemoteGateway) continue;
    const Duration delay = context_.forest->get_route_delay(peer.site);
    if (delay < context_.config.deadline) max_delay = std::max(max_delay, delay);
  }
  // The cache covers a frame for as long as its deadline has slack. Half of that slack is left for sending it.
  return std::max<Duration>(0us, (2 * max_delay) - ((context_.config.deadline - max_delay) / 2));
}

void AirSwitch::send_report(TimePoint now, PeerId peer) {
  AirReport report = replica_.make_report(now, phase_);
  report.join_delay = get_join_delay();
  report.is_stored = stored_ledger_ == report.history.ledger;
  if (const std::optional<AirReport>& query = reports_.at(peer); query && context_.peers.at(peer).is_client())
    report.query_number = query->query_number;
  context_.send_state(now, peer, Topic::kAirReport, report);
}

void AirSwitch::send_reports(TimePoint now) {
  sent_revision_ = replica_.get_revision();
  for (const PeerId peer : std::views::keys(reports_)) send_report(now, peer);
}

AirConfirmation AirSwitch::get_confirmation(const AirReceipt& receipt) const {
  std::map<std::string, SourceState> sources = list_sources(receipt.camera_index);
  // The session of a publisher's previous process may still be open, so any session confirms for its source.
  std::map<std::string, bool> acknowledgements;
  for (const auto& [peer, report] : reports_) {
    const Peer& entry = context_.peers.at(peer);
    if (entry.kind == PeerKind::kSibling || (report && report->phase == ProcessPhase::kClosed)) continue;
    const std::string name = format_source(entry);
    if (receipt.camera_index && !sources.contains(name)) continue;
    sources[name] = SourceState::kOpen;
    acknowledgements[name] |= report && report->history.includes_history(receipt.history);
  }
  AirConfirmation result{.is_stored = stored_ledger_.includes_ledger(receipt.history.ledger),
                         .unconfirmed_gateways = list_unconfirmed_gateways(receipt),
                         .may_have_duplicate = contact_->replaced_indexes.contains(context_.config.gateway_index) ||
                                               (contact_->is_alone && contact_->knows_other_site),
                         .replaced_indexes = contact_->replaced_indexes};
  const std::set<uint16_t>& connected_indexes = contact_->remotely_connected_indexes;
  result.are_unconfirmed_gateways_offline =
      !connected_indexes.empty() && std::ranges::none_of(result.unconfirmed_gateways, [&](uint16_t index) {
        return connected_indexes.contains(index);
      });
  for (const auto& [name, state] : sources) {
    const auto acknowledgement = acknowledgements.find(name);
    const bool has_session = acknowledgement != acknowledgements.end();
    if (has_session && acknowledgement->second) {
      ++result.confirmed_source_count;
      continue;
    }
    if (has_session) ++result.pending_source_count;
    if (needs_acknowledgement(state, receipt.is_off_air)) {
      result.unconfirmed_sources.push_back(name);
    } else {
      ++result.silent_source_count;
    }
  }
  return result;
}

std::set<uint16_t> AirSwitch::list_known_cameras() const {
  std::set<uint16_t> indexes(context_.expected_camera_indexes.begin(), context_.expected_camera_indexes.end());
  for (const CameraLayout& camera : context_.config.layout.cameras) indexes.insert(camera.camera_index);
  for (const Source& source : std::views::values(sources_)) {
    if (source.camera_index) indexes.insert(*source.camera_index);
  }
  return indexes;
}

bool AirSwitch::needs_acknowledgement(SourceState state, bool is_off_air) const {
  // The source may have restarted at a process that this gateway cannot reach.
  if (!contact_->replaced_indexes.empty() || (contact_->is_alone && contact_->knows_other_site)) return true;
  if (state == SourceState::kClosed) return false;
  if (!is_off_air) return true;  // It may need to pass the `on` to a sibling.
  // No peer could report a replacement, so the evidence is that the source has used this gateway and has not left it.
  if (contact_->is_alone) return state != SourceState::kStored;
  // With starts_off_air, an `off` must hold without any disk, so no running process may keep the `on`.
  return state == SourceState::kOpen && context_.config.starts_off_air;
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

std::map<std::string, AirSwitch::SourceState> AirSwitch::list_sources(std::optional<uint16_t> camera_index) const {
  std::map<std::string, SourceState> states;
  for (const auto& [name, source] : sources_) {
    if (!camera_index || source.camera_index == camera_index) states.emplace(name, source.state);
  }
  const auto add_camera = [&](uint16_t index, SourceState state) {
    if (!camera_index || index == camera_index) states.emplace(format_camera_source(index), state);
  };
  for (const uint16_t index : context_.expected_camera_indexes) add_camera(index, SourceState::kStored);
  for (const CameraLayout& camera : context_.config.layout.cameras)
    add_camera(camera.camera_index, SourceState::kConfigured);
  if (camera_index) {
    add_camera(*camera_index, SourceState::kStored);
  } else {
    for (const std::string& name : contact_->replaced_source_names) states.emplace(name, SourceState::kStored);
  }
  return states;
}

}  // namespace viewcast
