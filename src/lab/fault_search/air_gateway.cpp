#include "lab/fault_search/air_gateway.h"

#include <algorithm>

namespace viewcast::fault_search {
namespace {

constexpr double kMaxWriteTimeMs = 30;

AirLedger read_ledger(const ByteVector& bytes, SiteId site) {
  const AirLedgers ledgers = decode_message<AirLedgers>(bytes).value_or(AirLedgers{});
  const auto entry = std::ranges::find(ledgers.sites, site, &SiteAirLedger::site);
  return entry == ledgers.sites.end() ? AirLedger{} : entry->ledger;
}

// Whether every gateway of the other sites has stored the `off` commands that are in force in `bytes`.
bool is_stored_by_other_sites(const AirRun& run, const ByteVector& bytes, SiteId studio) {
  const AirLedger ledger = read_ledger(bytes, studio).select_issuers_in_force();
  return std::ranges::all_of(run.disks, [&](const auto& disk) {
    return disk.first.first == run.studio_index || read_ledger(disk.second.back(), studio).includes_ledger(ledger);
  });
}

class AirGateway final : public simulator::Program {
 public:
  AirGateway(simulator::ProgramEnvironment environment, AirRun& run)
      : run_(run),
        clock_(environment.clock),
        disk_(run.disks.try_emplace({environment.site_index, environment.identity.index}, 1).first->second) {
    const Duration now = environment.workload_host.get_true_time();
    if (environment.site_index == run.studio_index) {
      for (AirRequest& request : run.requests) {
        if (request.gateway_index == environment.identity.index && request.time >= now)
          requests_.emplace_back(&request, AirReceipt{});
      }
      if (is_stored_by_other_sites(run, disk_.back(), environment.identity.get_site_id())) {
        disk_.resize(1 + run.random.draw_index(disk_.size()));
      }
    }
    program_ = create_program(std::move(environment));
    if (!disk_.back().empty()) get_air_switch().restore_bytes(clock_.to_local_time(now), disk_.back());
  }

  Endpoint& get_endpoint() override { return program_->get_endpoint(); }
  Duration advance(Duration now) override {
    advance_requests(now);
    advance_disk(now);
    return program_->advance(now);
  }
  void request_stop(Duration now) override { program_->request_stop(now); }
  [[nodiscard]] bool is_stopped() const override { return program_->is_stopped(); }
  [[nodiscard]] const Gateway* get_gateway() const override { return program_->get_gateway(); }

 private:
  AirSwitch& get_air_switch() { return dynamic_cast<Gateway&>(get_endpoint()).get_air_switch(); }

  void advance_requests(Duration now) {
    AirSwitch& air_switch = get_air_switch();
    for (auto& [request, receipt] : requests_) {
      if (request->time > now || request->confirmation_time) continue;
      if (!request->is_applied) {
        if (!request->is_off_air && air_switch.get_last_off_time() > clock_.to_local_time(request->time)) continue;
        receipt = air_switch.apply_command(clock_.to_local_time(now), request->is_off_air, request->camera_index);
        request->is_applied = true;
      }
      if (now > request->time + kAirConfirmationTimeout) continue;
      const AirConfirmation confirmation = air_switch.get_confirmation(receipt);
      if (confirmation.is_complete()) request->confirmation_time = now;
      if (confirmation.is_stored && confirmation.unconfirmed_sites.empty() &&
          confirmation.confirmed_site_count > request->confirmed_site_count) {
        request->site_confirmation_time = now;
        request->confirmed_site_count = confirmation.confirmed_site_count;
      }
    }
  }

  void advance_disk(Duration now) {
    if (now < write_end_time_) return;
    if (pending_bytes_) get_air_switch().mark_stored(clock_.to_local_time(now), disk_.emplace_back(*pending_bytes_));
    pending_bytes_ = get_air_switch().take_unsaved_bytes();
    if (pending_bytes_) write_end_time_ = now + from_milliseconds(run_.random.draw_uniform(0, kMaxWriteTimeMs));
  }

  AirRun& run_;
  scenario::SiteClock clock_;
  std::vector<ByteVector>& disk_;
  std::vector<std::pair<AirRequest*, AirReceipt>> requests_;
  std::optional<ByteVector> pending_bytes_;
  Duration write_end_time_ = Duration::min();
  std::unique_ptr<simulator::Program> program_;
};

}  // namespace

std::unique_ptr<simulator::Program> create_air_gateway(simulator::ProgramEnvironment environment, AirRun& run) {
  return std::make_unique<AirGateway>(std::move(environment), run);
}

}  // namespace viewcast::fault_search
