#include "lab/fault_search/air_gateway.h"

namespace viewcast::fault_search {
namespace {

constexpr double kMaxWriteTimeMs = 30;

class AirGateway final : public simulator::Program {
 public:
  AirGateway(simulator::ProgramEnvironment environment, AirRun& run)
      : run_(run),
        clock_(environment.clock),
        disk_(run.disks.try_emplace(environment.identity.index, 1).first->second) {
    const Duration now = environment.workload_host.get_true_time();
    for (AirRequest& request : run.requests) {
      if (request.gateway_index == environment.identity.index && request.time >= now)
        requests_.emplace_back(&request, AirReceipt{});
    }
    if (run.starts_off_air) disk_.resize(1 + run.random.draw_index(disk_.size()));
    environment.starts_off_air = run.starts_off_air;
    program_ = create_program(std::move(environment));
    get_air_switch().restore_ledger(clock_.to_local_time(now), disk_.back());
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
        if (!request->is_off_air && air_switch.get_replica().get_last_off_time() > clock_.to_local_time(request->time))
          continue;
        receipt = air_switch.apply_command(clock_.to_local_time(now), request->is_off_air, request->camera_index);
        request->is_applied = true;
      }
      if (now > request->time + kAirConfirmationTimeout) continue;
      const AirConfirmation confirmation = air_switch.get_confirmation(receipt);
      const AirOutcome outcome = judge_confirmation(confirmation, request->is_off_air);
      // On intact disks, the gateways alone keep an `off`.
      const bool needs_sources = request->is_off_air && run_.starts_off_air;
      if (needs_sources && request->may_be_forgotten && confirmation.silent_source_count > 0) continue;
      if (outcome == AirOutcome::kConfirmed || (outcome == AirOutcome::kSourcesMissing && !needs_sources)) {
        request->confirmation_time = now;
      }
    }
  }

  void advance_disk(Duration now) {
    if (now < write_end_time_) return;
    if (pending_ledger_) get_air_switch().mark_stored(clock_.to_local_time(now), disk_.emplace_back(*pending_ledger_));
    pending_ledger_ = get_air_switch().take_unsaved_ledger();
    if (pending_ledger_) write_end_time_ = now + from_milliseconds(run_.random.draw_uniform(0, kMaxWriteTimeMs));
  }

  AirRun& run_;
  scenario::SiteClock clock_;
  std::vector<AirLedger>& disk_;
  std::vector<std::pair<AirRequest*, AirReceipt>> requests_;
  std::optional<AirLedger> pending_ledger_;
  Duration write_end_time_ = Duration::min();
  std::unique_ptr<simulator::Program> program_;
};

}  // namespace

const AirRequest* find_off_in_force(const AirRun& run, uint16_t camera_index, Duration capture_time) {
  const AirRequest* result = nullptr;
  for (const AirRequest& request : run.requests) {
    if (!request.is_applied || request.time > capture_time ||
        request.camera_index.value_or(camera_index) != camera_index)
      continue;
    if (!request.is_off_air) {
      result = nullptr;
    } else if (request.confirmation_time.value_or(Duration::max()) < capture_time) {
      result = &request;
    }
  }
  return result;
}

std::unique_ptr<simulator::Program> create_air_gateway(simulator::ProgramEnvironment environment, AirRun& run) {
  return std::make_unique<AirGateway>(std::move(environment), run);
}

}  // namespace viewcast::fault_search
