#include "core/wire/air_ledger.h"

#include <algorithm>
#include <set>

#include "core/base/random.h"

namespace viewcast {
namespace {

uint64_t get_next_generation(const std::vector<AirIssuer>& issuers) {
  return issuers.empty() ? 1 : std::ranges::max_element(issuers, {}, &AirIssuer::generation)->generation + 1;
}

void merge_issuer(std::vector<AirIssuer>& issuers, const AirIssuer& other) {
  auto issuer = std::ranges::lower_bound(issuers, other.id, {}, &AirIssuer::id);
  if (issuer == issuers.end() || issuer->id != other.id) issuer = issuers.insert(issuer, {.id = other.id});
  issuer->generation = std::max(issuer->generation, other.generation);
  for (const AirCommand& command : other.state.commands) issuer->state.merge_command(command);
}

void remove_oldest_ended_issuers(std::vector<AirIssuer>& issuers) {
  const size_t max_count =
      AirLedger::kMaxEndedIssuerCount + std::ranges::count_if(issuers, &AirIssuer::has_off_in_force);
  while (issuers.size() > max_count) {
    issuers.erase(std::ranges::min_element(
        issuers, {}, [](const AirIssuer& issuer) { return std::pair(issuer.has_off_in_force(), issuer.generation); }));
  }
}

bool is_within_limits(const std::vector<AirIssuer>& issuers) {
  size_t command_count = 0;
  for (const AirIssuer& issuer : issuers) {
    const std::vector<AirCommand>& commands = issuer.state.commands;
    if (commands.empty() || std::max(issuer.generation, std::ranges::max(commands).version) > INT64_MAX) return false;
    command_count += commands.size();
  }
  return command_count <= AirLedger::kMaxCommandCount;
}

}  // namespace

bool AirIssuer::has_off_in_force() const {
  return std::ranges::any_of(state.commands, &AirCommand::is_off_air);
}

void AirLedger::add_off_command(uint64_t issuer_id, const AirCommand& command) {
  // The new command replaces the known ones for its sources, so that their issuers can be forgotten.
  add_on_command(command.camera_index);
  merge_issuer(issuers, {.id = issuer_id, .generation = get_next_generation(issuers), .state = {{command}}});
}

void AirLedger::add_on_command(std::optional<uint16_t> camera_index) {
  const uint64_t generation = get_next_generation(issuers);
  for (AirIssuer& issuer : issuers) {
    if (!(camera_index ? issuer.state.is_off_air(camera_index) : issuer.has_off_in_force())) continue;
    const uint64_t version = issuer.get_newest_version() | 1U;
    issuer.generation = generation;
    issuer.state.merge_command({.version = version, .camera_index = camera_index});
    if (!issuer.has_off_in_force()) issuer.state.merge_command({.version = version});
  }
  remove_oldest_ended_issuers(issuers);
}

bool AirLedger::merge_ledger(const AirLedger& other) {
  if (!is_within_limits(other.issuers)) return false;
  std::vector<AirIssuer> merged_issuers = issuers;
  for (const AirIssuer& issuer : other.issuers) merge_issuer(merged_issuers, issuer);
  remove_oldest_ended_issuers(merged_issuers);
  if (!is_within_limits(merged_issuers)) return false;
  issuers = std::move(merged_issuers);
  return true;
}

bool AirLedger::includes_ledger(const AirLedger& other) const {
  AirLedger merged = *this;
  return merged.merge_ledger(other) && merged == *this;
}

bool AirLedger::has_off_since(const AirLedger& earlier, bool must_be_ended) const {
  return std::ranges::any_of(issuers, [&](const AirIssuer& issuer) {
    const auto previous = std::ranges::find(earlier.issuers, issuer.id, &AirIssuer::id);
    const uint64_t known_version = previous == earlier.issuers.end() ? 0 : previous->get_newest_version();
    const auto is_new_off = [&](const AirCommand& command) {
      return command.is_off_air && command.version > known_version;
    };
    const uint64_t excluded_count = must_be_ended ? std::ranges::count_if(issuer.state.commands, is_new_off) : 0;
    return issuer.get_newest_version() / 2 > (known_version / 2) + excluded_count;
  });
}

uint32_t AirLedger::compute_off_digest() const {
  uint64_t digest = 0;
  for (const AirIssuer& issuer : issuers)
    digest ^= Random(Random(issuer.id).draw_bits() + (issuer.get_newest_version() / 2)).draw_bits();
  return static_cast<uint32_t>(digest);
}

AirState AirLedger::combine_states(const AirState& base_state) const {
  std::vector<const AirState*> states{&base_state};
  for (const AirIssuer& issuer : issuers) states.push_back(&issuer.state);
  std::set<std::optional<uint16_t>> sources;  // The whole site sorts first.
  for (const AirState* state : states) {
    for (const AirCommand& command : state->commands) sources.insert(command.camera_index);
  }
  AirState result;
  for (const std::optional<uint16_t> source : sources) {
    const bool is_off_air =
        std::ranges::any_of(states, [&](const AirState* state) { return state->is_off_air(source); });
    if (is_off_air != result.is_off_air(source)) {
      result.commands.push_back({.is_off_air = is_off_air, .camera_index = source});
    }
  }
  return result;
}

}  // namespace viewcast
