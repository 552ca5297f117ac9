#include "core/privacy/air_switch.h"

#include <algorithm>
#include <ranges>

#include "core/gateway_context/neighbor_table.h"

namespace viewcast {
namespace {

// Any `on` in the volatile state has a higher version.
constexpr AirCommand kInitialOffCommand{.version = 0, .is_off_air = true};

// A camera learns of an `on` within this time. Until then, it may stamp an earlier picture with the current tick.
constexpr Duration kTallyDelay = 20ms;

constexpr Duration kMinDurationSaveInterval = 1s;
constexpr Duration kMaxOnAirDuration = 1h;  // Longer than any encoder's lookahead.

bool includes_state(AirState state, const AirState& other) {
  const AirState original_state = state;
  for (const AirCommand& command : other.commands) state.merge_command(command);
  return state == original_state;
}

// The time that `message` has spent on its way only makes the result later.
TimePoint get_command_time(TimePoint now, const AirLedgers& message, SiteId site) {
  const auto entry = std::ranges::find(message.ledger_ages, site, &AirLedgerAge::site);
  return entry == message.ledger_ages.end() ? now : now - std::clamp<Duration>(entry->age, 0us, kMaxOnAirDuration);
}

}  // namespace

AirSwitch::AirSwitch(GatewayContext& context, const NeighborTable& neighbors, uint64_t issuer_id)
    : context_(context), neighbors_(neighbors), issuer_id_(issuer_id), ledgers_{{context.site, {}}} {
  if (context.config.starts_off_air) volatile_state_.merge_command(kInitialOffCommand);
  update_state(kDistantPast);
}

void AirSwitch::add_gateway(TimePoint now, PeerId peer) {
  const uint64_t capabilities = context_.transport.get_session_table().get_protocol(peer).capabilities;
  gateways_[peer] = {.has_ledgers = (capabilities & kAirLedgerCapability) != 0,
                     .has_air_guard = (capabilities & kAirGuardCapability) != 0};
  if (!gateways_.at(peer).has_ledgers) {  // No copy will come from this peer.
    mark_state_known();
    record_contact(now);
  }
  update_state(now);
  send_reports(now, peer);
}

void AirSwitch::remove_peer(PeerId peer) {
  if (gateways_.erase(peer) == 0) return;
  const auto ledger = ledgers_.find(context_.peers.at(peer).site);
  has_lost_off_air_site_ |=
      ledger != ledgers_.end() && std::ranges::any_of(ledger->second.issuers, &AirIssuer::has_off_in_force);
}

void AirSwitch::advance(TimePoint now) {
  // That site may return with an old disk, and reach this one only through a relay.
  if (std::exchange(has_lost_off_air_site_, false)) changed_sites_.insert(context_.site);
  if (!changed_sites_.empty()) update_state(now);
  const bool has_initial_off = std::ranges::any_of(std::views::values(gateways_), [](const GatewayReport& gateway) {
    return !gateway.initial_off_state.commands.empty();
  });
  for (const auto& [peer, gateway] : gateways_) {
    const AirState followed_off_state = has_initial_off ? get_followed_off_state(peer) : AirState();
    if (now >= gateway.renewal_time || followed_off_state != gateway.sent_followed_off_state) send_reports(now, peer);
  }
  if (now >= duration_save_time_) {
    unsaved_durations_ = list_on_air_durations(now);
    has_unsaved_change_ = true;
    duration_save_interval_ *= 2;
    duration_save_time_ = duration_save_interval_ > kMaxOnAirDuration ? kNever : now + duration_save_interval_;
  }
  std::erase_if(ended_states_,
                [&](const auto& entry) { return now > entry.second.merge_time + (2 * context_.config.deadline); });
}

void AirSwitch::receive_message(TimePoint now, PeerId peer, Topic topic, ByteSpan bytes) {
  GatewayReport& gateway = gateways_.at(peer);
  if (topic == Topic::kAirLedgers) {
    const auto message = context_.parse_message<AirLedgers>(bytes);
    if (!message) return;
    const Peer& sender = context_.peers.at(peer);
    merge_ledgers(now, *message);
    if (sender.kind == PeerKind::kRemoteGateway || !message->is_state_missing) mark_state_known();
    if (!gateway.ledger) record_contact(now);
    gateway.start_report = message->start_report;
    gateway.initial_off_state = message->initial_off_state;
    // The state is sent back, and must fit that message.
    if (gateway.initial_off_state.commands.size() > kMaxCamerasPerSite + 1)
      gateway.initial_off_state = {{kInitialOffCommand}};
    gateway.followed_off_state = message->followed_off_state;
    const AirLedger& ledger = gateway.ledger.emplace(find_own_ledger(*message));
    if (message->is_stored) gateway.stored_ledger = ledger;
    if (record_off_issuers(peer, *message)) {
      update_state(now);
      send_reports(now, peer);
    }
    if (sender.kind == PeerKind::kSibling && includes_state(gateway.volatile_report.state, volatile_state_)) {
      update_state(now);
      apply_on_air_durations(now, *message);
    }
  } else if (auto report = context_.parse_message<AirReport>(bytes)) {
    const std::vector<AirCommand>& commands = report->state.commands;
    if (commands.size() + volatile_state_.commands.size() > AirLedger::kMaxCommandCount ||
        std::ranges::any_of(commands, [](const AirCommand& command) { return command.version > INT64_MAX; })) {
      ++context_.rejections.malformed_message_count;
      return;
    }
    if (!includes_state(volatile_state_, report->state)) changed_sites_.insert(context_.site);
    for (const AirCommand& command : commands) volatile_state_.merge_command(command);
    gateway.volatile_report = std::move(*report);
    // The sender's ledger follows in the same packet, so advance applies both. Between the two, update_state would
    // copy the ledger's old `off` over a volatile `on`.
    if (gateway.has_ledgers) return;
  }
  update_state(now);
}

void AirSwitch::merge_ledgers(TimePoint now, const AirLedgers& message) {
  for (const auto& [site, other] : message.sites) {
    if (ledgers_.size() >= kMaxSiteCount && !ledgers_.contains(site)) continue;
    AirLedger& ledger = ledgers_[site];
    if (ledger.includes_ledger(other)) continue;
    AirState previous_state = ledger.combine_states({});
    if (ledger.merge_ledger(other)) {
      const TimePoint command_time = get_command_time(now, message, site);
      TimePoint& newest_time = command_times_.try_emplace(site, command_time).first->second;
      newest_time = std::max(newest_time, command_time);
      if (site != context_.site && !previous_state.commands.empty()) {
        ended_states_.emplace(site, EndedState{std::move(previous_state), ledger.combine_states({}), newest_time, now});
      }
      changed_sites_.insert(site);
      has_unsaved_change_ = true;
    } else {
      ++context_.rejections.malformed_message_count;
    }
  }
}

AirReceipt AirSwitch::apply_command(TimePoint now, bool is_off_air, std::optional<uint16_t> camera_index) {
  AirLedger& ledger = ledgers_.at(context_.site);
  command_times_[context_.site] = now;
  // An `on` for one camera must leave the other sources off the air.
  const bool must_store_off = is_off_for_missing_state() && !is_off_air && camera_index;
  if (must_store_off) add_off_command(std::nullopt);
  if (must_store_off || !camera_index) mark_state_known();
  if (is_off_air) {
    add_off_command(camera_index);
  } else {
    is_changed_ |= refuses_outside_viewers();
    has_on_since_isolation_ |= !camera_index;
    ledger.add_on_command(camera_index);
    add_volatile_command({.camera_index = camera_index});
    if (context_.config.starts_off_air) {  // For may_follow_initial_off.
      for (const PeerId peer : std::views::keys(gateways_)) context_.transport.request_acknowledgement(now, peer);
    }
  }
  changed_sites_.insert(context_.site);
  has_unsaved_change_ = true;
  update_state(now);
  return {.ledger = ledger,
          .volatile_state = volatile_state_,
          .is_off_air = is_off_air,
          .camera_index = camera_index,
          .command_time = now};
}

void AirSwitch::add_off_command(std::optional<uint16_t> camera_index) {
  off_version_ += 2;
  ledgers_.at(context_.site)
      .add_off_command(issuer_id_, {.version = off_version_, .is_off_air = true, .camera_index = camera_index});
}

bool AirSwitch::has_configured_site() const {
  return std::ranges::any_of(context_.config.peers, [](const PeerSiteConfig& peer) {
    return !peer.is_sibling && (!peer.site_name.empty() || !peer.addresses.empty());
  });
}

void AirSwitch::mark_state_missing() {
  is_state_missing_ = has_configured_site();
}

void AirSwitch::set_state_origin(TimePoint now, AirStateOrigin origin) {
  if (origin == AirStateOrigin::kUnverified && !has_configured_site()) return;
  state_origin_ = origin == AirStateOrigin::kIsolated ? AirStateOrigin::kUnverified : origin;
  is_state_missing_ |= origin == AirStateOrigin::kRestored;
  update_state(now);
}

void AirSwitch::set_replaced(bool is_replaced) {
  if (is_replaced && !is_replaced_) {
    is_changed_ = true;
    has_on_since_isolation_ = false;
  }
  is_replaced_ = is_replaced;
}

bool AirSwitch::knows_other_gateway() const {
  return context_.config.site_gateways.size() > 1 || has_configured_site() || contact_time_ != kDistantPast;
}

void AirSwitch::set_isolated(bool is_isolated, bool is_stored) {
  is_isolation_stored_ = is_stored;
  is_changed_ |= std::exchange(is_isolated_, is_isolated) != is_isolated;
  has_on_since_isolation_ &= is_isolated;
}

// One sibling with a current disk suffices, because every disk of the site has each confirmed `off`.
void AirSwitch::record_contact(TimePoint now) {
  contact_time_ = now;
  if (state_origin_ != AirStateOrigin::kUnverified) return;
  state_origin_ = AirStateOrigin::kCurrent;
  has_unsaved_change_ = true;
}

TimePoint AirSwitch::update_contact_time() {
  for (const auto& [peer, gateway] : gateways_) {
    if (gateway.has_ledgers && !gateway.ledger) continue;
    contact_time_ = std::max(contact_time_, context_.transport.get_acknowledged_send_time(peer));
  }
  return contact_time_;
}

void AirSwitch::mark_state_known() {
  has_unsaved_change_ |= std::exchange(state_origin_, AirStateOrigin::kCurrent) != AirStateOrigin::kCurrent;
  if (!std::exchange(is_state_missing_, false)) return;
  changed_sites_.insert(context_.site);
  has_unsaved_change_ = true;
}

void AirSwitch::set_start_report(TimePoint now, const StartReport& report) {
  const StartReport previous = std::exchange(start_report_, report);
  const bool has_heard_peers = previous.awaits_peers != report.awaits_peers;
  if (!has_heard_peers && previous.awaits_revocations == report.awaits_revocations &&
      previous.awaits_air_state == report.awaits_air_state) {
    return;
  }
  update_state(now);
  for (const PeerId peer : std::views::keys(gateways_)) {
    if (has_heard_peers || context_.peers.at(peer).kind == PeerKind::kSibling) send_reports(now, peer);
  }
}

std::vector<std::pair<PeerId, StartReport>> AirSwitch::list_start_reports() const {
  std::vector<std::pair<PeerId, StartReport>> reports;
  for (const auto& [peer, gateway] : gateways_) {
    if (gateway.ledger) reports.emplace_back(peer, gateway.start_report);
  }
  return reports;
}

void AirSwitch::add_volatile_command(AirCommand command) {
  command.version = volatile_state_.commands.empty() ? 1 : volatile_state_.commands.back().version + 1;
  volatile_state_.merge_command(command);
  changed_sites_.insert(context_.site);
}

bool AirSwitch::has_gateway(SiteId site, bool has_ledgers) const {
  return std::ranges::any_of(gateways_, [&](const auto& entry) {
    return entry.second.has_ledgers == has_ledgers && context_.peers.at(entry.first).site == site;
  });
}

void AirSwitch::update_state(TimePoint now) {
  const AirLedger& ledger = ledgers_.at(context_.site);
  if (ledger.has_off_since(applied_ledger_, /*must_be_ended=*/false)) last_off_time_ = now;
  // A gateway that learns of an `off` together with its `on` may still hold frames from between the two.
  const bool has_missed_off = ledger.has_off_since(applied_ledger_, /*must_be_ended=*/true);
  applied_ledger_ = ledger;
  const AirState previous_state = std::exchange(state_, ledger.combine_states(volatile_state_));
  // A sibling without ledgers follows only the volatile state, which must therefore hold every `off` in force.
  if (state_ != AirLedger().combine_states(volatile_state_) && has_gateway(context_.site, /*has_ledgers=*/false)) {
    for (const AirCommand& command : state_.commands) add_volatile_command(command);
  }
  if (is_off_for_missing_state()) state_ = {{kInitialOffCommand}};
  is_changed_ = is_changed_ || state_ != previous_state;
  for (const AirCommand& command : state_.commands) {
    sources_.try_emplace(command.camera_index, sources_.at(std::nullopt));
  }
  for (auto& [camera_index, source] : sources_) {
    if (state_.is_off_air(camera_index)) {
      if (std::exchange(source.on_air_time, kNever) != kNever) last_off_time_ = now;
    } else if (source.on_air_time == kNever || has_missed_off) {
      source.on_air_time = now;
      ++source.on_air_count;
      duration_save_interval_ = kMinDurationSaveInterval / 2;
      duration_save_time_ = now + kMinDurationSaveInterval;
    }
  }
  unsaved_durations_ = list_on_air_durations(now);

  const std::set<SiteId> changed_sites = std::exchange(changed_sites_, {});
  if (changed_sites.empty()) return;
  for (const auto& [peer, gateway] : gateways_) {
    const SiteId site = context_.peers.at(peer).site;
    const bool holds_changed_off = std::ranges::any_of(
        gateway.off_issuer_ids, [&](const auto& entry) { return changed_sites.contains(entry.first); });
    if (site == context_.site || changed_sites.contains(site) || changed_sites.contains(context_.site) ||
        holds_changed_off) {
      send_reports(now, peer);
    }
  }
}

std::vector<OnAirDuration> AirSwitch::list_on_air_durations(TimePoint now) const {
  std::vector<OnAirDuration> durations;
  if (sources_.size() == 1 && get_source(std::nullopt).on_air_time == kDistantPast) return durations;
  for (const auto& [camera_index, source] : sources_) {
    durations.push_back({camera_index, now - std::clamp(source.on_air_time, now - kMaxOnAirDuration, now)});
  }
  return durations;
}

// The time that `message` has spent on its way or on the disk only makes the result later.
void AirSwitch::apply_on_air_durations(TimePoint now, const AirLedgers& message) {
  if (message.on_air_durations.empty() || !find_own_ledger(message).includes_ledger(ledgers_.at(context_.site))) return;
  std::map<std::optional<uint16_t>, Duration> durations{{std::nullopt, 0us}};
  for (const auto& [camera_index, duration] : message.on_air_durations) {
    if (sources_.size() > AirLedger::kMaxCommandCount) return;
    durations[camera_index] = std::clamp<Duration>(duration, 0us, kMaxOnAirDuration);
    sources_.try_emplace(camera_index, sources_.at(std::nullopt));
  }
  for (auto& [camera_index, source] : sources_) {
    if (source.on_air_time == kNever) continue;
    const Duration duration = durations.at(durations.contains(camera_index) ? camera_index : std::nullopt);
    source.on_air_time = std::min(source.on_air_time, now - duration);
  }
  unsaved_durations_ = list_on_air_durations(now);
}

void AirSwitch::send_reports(TimePoint now, PeerId peer) {
  const SiteId peer_site = context_.peers.at(peer).site;
  GatewayReport& gateway = gateways_.at(peer);
  AirLedgers message = collect_ledgers_in_force(gateway.off_issuer_ids);
  message.start_report = start_report_;
  if (peer_site == context_.site) {
    context_.send_state(now, peer, Topic::kAirReport, AirReport{volatile_state_, context_.config.starts_off_air});
    message.is_stored = stored_ledger_ == ledgers_.at(context_.site);
    message.on_air_durations = list_on_air_durations(now);
  } else {
    std::erase_if(message.sites,
                  [&](const SiteAirLedger& entry) { return entry.site == peer_site || entry.ledger.issuers.empty(); });
    const auto entry = ledgers_.find(peer_site);
    if (entry != ledgers_.end() && !entry->second.issuers.empty()) message.sites.push_back({peer_site, entry->second});
    if (context_.config.starts_off_air) message.initial_off_state = AirLedger().combine_states(volatile_state_);
    message.followed_off_state = gateway.sent_followed_off_state = get_followed_off_state(peer);
  }
  if (!gateway.has_ledgers) return;
  gateway.renewal_time = kNever;
  for (const auto& [site, ledger] : message.sites) {
    if (const auto time = command_times_.find(site); time != command_times_.end()) {
      const Duration age = now - time->second;
      message.ledger_ages.push_back({site, age});
      if (age < 2 * context_.config.deadline) gateway.renewal_time = now + (context_.config.deadline / 2);
    }
    if (site == context_.site || site == peer_site) continue;
    for (const AirIssuer& issuer : ledger.issuers) gateway.off_issuer_ids[site].insert(issuer.id);
  }
  context_.send_state(now, peer, Topic::kAirLedgers, message);
}

AirState AirSwitch::get_followed_off_state(PeerId peer) const {
  const auto followed = gateways_.find(neighbors_.find_active_gateway(context_.peers.at(peer).site));
  return followed == gateways_.end() || followed->first == peer ? AirState() : followed->second.initial_off_state;
}

// An id stays while its `off` is in force here, because the peer's message may be older than the copy sent to it.
bool AirSwitch::record_off_issuers(PeerId peer, const AirLedgers& message) {
  const auto find_issuer = [this](SiteId site, uint64_t issuer_id) -> const AirIssuer* {
    if (!ledgers_.contains(site)) return nullptr;
    const std::vector<AirIssuer>& issuers = ledgers_.at(site).issuers;
    const auto issuer = std::ranges::find(issuers, issuer_id, &AirIssuer::id);
    return issuer == issuers.end() ? nullptr : &*issuer;
  };
  std::map<SiteId, std::set<uint64_t>>& issuer_ids = gateways_.at(peer).off_issuer_ids;
  for (auto& entry : issuer_ids) {
    std::erase_if(entry.second, [&](uint64_t issuer_id) {
      const AirIssuer* issuer = find_issuer(entry.first, issuer_id);
      return issuer == nullptr || !issuer->has_off_in_force();
    });
  }
  std::erase_if(issuer_ids, [](const auto& entry) { return entry.second.empty(); });
  bool has_ended_off = false;
  for (const auto& [site, ledger] : message.sites) {
    if (site == context_.site || site == context_.peers.at(peer).site) continue;
    for (const AirIssuer& reported_issuer : ledger.issuers) {
      const AirIssuer* issuer = find_issuer(site, reported_issuer.id);
      if (issuer == nullptr || !reported_issuer.has_off_in_force()) continue;
      issuer_ids[site].insert(issuer->id);
      has_ended_off |= !issuer->has_off_in_force();
    }
  }
  return has_ended_off;
}

// The own site's whole ledger, and of the other sites what is in force or in additional_issuer_ids, as far as it fits
// one message.
AirLedgers AirSwitch::collect_ledgers_in_force(
    const std::map<SiteId, std::set<uint64_t>>& additional_issuer_ids) const {
  constexpr size_t kMaxEncodedCommandSize = 64;  // With its issuer and site.
  size_t free_command_count = (kMaxStateSize / kMaxEncodedCommandSize) - (2 * AirLedger::kMaxCommandCount);
  AirLedgers message{.sites = {{context_.site, ledgers_.at(context_.site)}}, .is_state_missing = is_state_missing_};
  for (const auto& [site, ledger] : ledgers_) {
    const auto additional_ids = additional_issuer_ids.find(site);
    AirLedger selection = ledger.select_issuers_in_force(
        additional_ids == additional_issuer_ids.end() ? std::set<uint64_t>() : additional_ids->second);
    size_t command_count = 0;
    for (const AirIssuer& issuer : selection.issuers) command_count += issuer.state.commands.size();
    if (site == context_.site || command_count == 0 || command_count > free_command_count) continue;
    free_command_count -= command_count;
    message.sites.push_back({site, std::move(selection)});
  }
  return message;
}

AirLedger AirSwitch::find_own_ledger(const AirLedgers& message) const {
  const auto entry = std::ranges::find(message.sites, context_.site, &SiteAirLedger::site);
  AirLedger ledger;
  if (entry != message.sites.end()) ledger.merge_ledger(entry->ledger);  // This sorts and validates it.
  return ledger;
}

std::optional<ByteVector> AirSwitch::take_unsaved_bytes() {
  if (!std::exchange(has_unsaved_change_, false)) return std::nullopt;
  AirLedgers message = collect_ledgers_in_force();
  message.on_air_durations = unsaved_durations_;
  return encode_message(message);
}

void AirSwitch::mark_stored(TimePoint now, ByteSpan bytes) {
  stored_ledger_ = find_own_ledger(decode_message<AirLedgers>(bytes).value_or(AirLedgers{}));
  for (const PeerId peer : std::views::keys(gateways_)) {
    if (context_.peers.at(peer).kind == PeerKind::kSibling) send_reports(now, peer);
  }
}

bool AirSwitch::restore_bytes(TimePoint now, ByteSpan bytes) {
  const auto message = decode_message<AirLedgers>(bytes);
  const bool is_valid = message && !message->sites.empty();
  if (is_valid) {
    merge_ledgers(now, *message);
    stored_ledger_ = ledgers_.at(context_.site);
    has_unsaved_change_ = false;
    if (message->is_state_missing) mark_state_missing();
  } else {
    apply_command(now, /*is_off_air=*/true, std::nullopt);
  }
  update_state(now);
  if (is_valid) apply_on_air_durations(now, *message);
  return is_valid;
}

bool AirSwitch::may_follow_initial_off(PeerId peer, const AirReceipt& receipt) const {
  if (receipt.is_off_air) return false;
  // Such an `on` may leave the ledger unchanged, so the peer's copy does not show that its report is recent.
  if (context_.config.starts_off_air && context_.transport.get_acknowledged_send_time(peer) < receipt.command_time)
    return true;
  const AirState& state = gateways_.at(peer).followed_off_state;
  return receipt.camera_index ? state.is_off_air(receipt.camera_index) : !state.commands.empty();
}

AirConfirmation AirSwitch::get_confirmation(const AirReceipt& receipt) const {
  AirConfirmation result{.is_stored = stored_ledger_.includes_ledger(receipt.ledger),
                         .needs_every_gateway = receipt.is_off_air};
  // While a gateway is being added, a sibling's index may lie beyond this gateway's site.gateways.
  size_t gateway_count = context_.config.site_gateways.size();
  for (const PeerId peer : std::views::keys(gateways_)) {
    const Peer& gateway = context_.peers.at(peer);
    if (gateway.kind == PeerKind::kSibling) gateway_count = std::max<size_t>(gateway_count, gateway.identity.index + 1);
  }
  for (size_t index = 0; index < gateway_count; ++index) {
    if (index != context_.config.gateway_index) result.unconfirmed_gateways.push_back(static_cast<uint16_t>(index));
  }
  if (is_replaced_) result.unconfirmed_gateways.push_back(context_.config.gateway_index);
  std::map<std::string, bool> site_confirmations;
  for (const auto& [peer, report] : gateways_) {
    const Peer& gateway = context_.peers.at(peer);
    if (gateway.kind == PeerKind::kSibling) {
      const bool is_durable = report.has_ledgers ? report.stored_ledger.includes_ledger(receipt.ledger)
                                                 : report.volatile_report.starts_off_air;
      if (is_durable && (report.has_air_guard || !receipt.is_off_air) &&
          includes_state(report.volatile_report.state, receipt.volatile_state)) {
        std::erase(result.unconfirmed_gateways, gateway.identity.index);
      }
    } else {
      site_confirmations[gateway.identity.site_name] |= !may_follow_initial_off(peer, receipt) &&
                                                        peer == neighbors_.find_active_gateway(gateway.site) &&
                                                        report.ledger && report.ledger->includes_ledger(receipt.ledger);
    }
  }
  for (const auto& [site_name, is_confirmed] : site_confirmations) {
    if (!is_confirmed) result.unconfirmed_sites.push_back(site_name);
  }
  result.confirmed_site_count = site_confirmations.size() - result.unconfirmed_sites.size();
  result.may_be_refused =
      receipt.is_off_air && gateway_count <= 1 && result.confirmed_site_count == 0 && knows_other_gateway();
  return result;
}

bool AirSwitch::may_leave_site(PeerId peer, std::optional<uint16_t> camera_index,
                               TimePoint earliest_capture_time) const {
  const auto gateway = gateways_.find(peer);
  if (gateway != gateways_.end() && gateway->second.has_ledgers && !gateway->second.ledger) return false;
  return earliest_capture_time - (camera_index ? kTallyDelay : 0ms) >= get_source(camera_index).on_air_time;
}

const AirSwitch::Source& AirSwitch::get_source(std::optional<uint16_t> camera_index) const {
  return sources_.at(sources_.contains(camera_index) ? camera_index : std::nullopt);
}

bool AirSwitch::was_off_air(SiteId source, std::optional<uint16_t> camera_index, TimePoint capture_time) const {
  const auto [begin, end] = ended_states_.equal_range(source);
  return std::any_of(begin, end, [&](const auto& entry) {
    const EndedState& ended = entry.second;
    return ended.state.is_off_air(camera_index) &&
           capture_time < (ended.next_state.is_off_air(camera_index) ? ended.merge_time : ended.end_time);
  });
}

bool AirSwitch::may_enter_site(PeerId peer, SiteId source, std::optional<uint16_t> camera_index) const {
  const auto ledger = ledgers_.find(source);
  if (source == context_.site || ledger == ledgers_.end()) return true;
  const auto is_off_air = [&](const AirIssuer& issuer) { return issuer.state.is_off_air(camera_index); };
  // Only a session with a gateway of the source keeps its ledger current.
  return std::ranges::none_of(ledger->second.issuers, is_off_air) || context_.peers.at(peer).site != source ||
         !has_gateway(source, /*has_ledgers=*/true);
}

}  // namespace viewcast
