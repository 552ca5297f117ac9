#include "lab/fault_search/lasting_faults.h"

#include <algorithm>

#include "lab/fault_search/draws.h"
#include "lab/fault_search/fault_generator.h"

namespace viewcast::fault_search {
namespace {

using namespace scenario;

// Each function below hits the link between two sites, or the first of them.
using SitePair = std::array<size_t, 2>;

// Gateway 0 is the active one unless it has failed.
int draw_gateway_index(const Site& site, Random& random) {
  return draw_boolean(random, 0.6) ? 0 : static_cast<int>(random.draw_index(site.gateway_count));
}

CutGateway make_cut(const Scenario& scenario, size_t site_index, Random& random) {
  using enum CutGateway::Direction;
  return {.site_index = site_index,
          .gateway_index = draw_gateway_index(scenario.sites[site_index], random),
          .direction = draw_element(random, {kBoth, kBoth, kOutgoing, kIncoming})};
}

Action draw_gateway_exit(const Scenario& scenario, SitePair sites, Random& random) {
  return GatewayFault{sites[0], draw_gateway_index(scenario.sites[sites[0]], random),
                      draw_element(random, {Signal::kKill, Signal::kTerminate})};
}

Action draw_gateway_cut(const Scenario& scenario, SitePair sites, Random& random) {
  using enum CutGateway::Peers;
  CutGateway cut = make_cut(scenario, sites[0], random);
  cut.peers = draw_element(random, {kClients, kCameras, kViewers, kOtherSites, kOtherSites});
  return cut;
}

Action draw_remote_pair_cut(const Scenario& scenario, SitePair sites, Random& random) {
  CutGateway cut = make_cut(scenario, sites[0], random);
  cut.peer_gateway = {sites[1], draw_gateway_index(scenario.sites[sites[1]], random)};
  return cut;
}

Action draw_sibling_cut(const Scenario& scenario, SitePair sites, Random& random) {
  const size_t site_index =
      std::ranges::max(sites, {}, [&](size_t index) { return scenario.sites[index].gateway_count; });
  const int gateway_count = scenario.sites[site_index].gateway_count;
  if (gateway_count == 1) return draw_remote_pair_cut(scenario, sites, random);
  CutGateway cut = make_cut(scenario, site_index, random);
  const int offset = 1 + static_cast<int>(random.draw_index(gateway_count - 1));
  cut.peer_gateway = {site_index, (cut.gateway_index.value_or(0) + offset) % gateway_count};
  return cut;
}

Action draw_partition(const Scenario& /*scenario*/, SitePair sites, Random& random) {
  return Partition{{{{sites[0]}, {sites[1]}}}, draw_boolean(random, 0.4)};
}

// The link becomes late, thin or lossy in both directions.
Action draw_link_change(const Scenario& scenario, SitePair sites, Random& random) {
  using Assignment = LinkChange::Assignment;
  return SetLink{sites,
                 {{draw_element<Assignment>(
                     random, {{&LinkSettings::delay_ms, scenario.deadline_ms + draw_rounded(random, -20, 50)},
                              {&LinkSettings::mbps, draw_rounded(random, 0.5, 2.5)},
                              {&LinkSettings::loss_percent, draw_rounded(random, 10, 60)}})}}};
}

Action draw_uplink_change(const Scenario& /*scenario*/, SitePair sites, Random& random) {
  return SetSite{sites[0], draw_rounded(random, 1, 4), {}};
}

Action draw_camera_exit(const Scenario& scenario, SitePair /*sites*/, Random& random) {
  return CameraFault{draw_ranking(scenario, random).front()};
}

Action draw_nat_rebinding(const Scenario& scenario, SitePair sites, Random& random) {
  for (const size_t site_index : sites) {
    if (scenario.sites[site_index].is_behind_nat) return RebindNat{site_index};
  }
  return draw_gateway_exit(scenario, sites, random);
}

// "busiest" may select any gateway of its site.
bool may_hit_gateway(const auto& fault, size_t site_index, int gateway_index) {
  return fault.site_index == site_index && fault.gateway_index.value_or(gateway_index) == gateway_index;
}

bool may_stay_down(const Scenario& scenario, size_t site_index, int gateway_index) {
  return has_endless_event<GatewayFault>(
      scenario, [&](const GatewayFault& fault) { return may_hit_gateway(fault, site_index, gateway_index); });
}

}  // namespace

void add_lasting_fault(Scenario& scenario, double start_s, Random& random) {
  SitePair sites = scenario.links[random.draw_index(scenario.links.size())].site_indexes;
  if (draw_boolean(random, 0.5)) std::swap(sites[0], sites[1]);
  const auto draw_action =
      draw_element(random, {draw_gateway_exit, draw_gateway_cut, draw_gateway_cut, draw_remote_pair_cut,
                            draw_remote_pair_cut, draw_sibling_cut, draw_sibling_cut, draw_partition, draw_link_change,
                            draw_link_change, draw_uplink_change, draw_camera_exit, draw_nat_rebinding});
  scenario.events.push_back({start_s, {}, draw_action(scenario, sites, random)});
}

bool is_lasting_outage(const Event& event) {
  return !event.duration_s && event.is_any_of<GatewayFault, CutGateway, Partition, CameraFault>();
}

bool is_gateway_lost(const Scenario& scenario, size_t site_index, int gateway_index) {
  return may_stay_down(scenario, site_index, gateway_index) ||
         has_endless_event<CutGateway>(scenario, [&](const CutGateway& cut) {
           return !cut.peer_gateway && may_hit_gateway(cut, site_index, gateway_index);
         });
}

bool has_lasting_remote_cut(const Scenario& scenario, size_t site_index, int gateway_index) {
  return has_endless_event<CutGateway>(scenario, [&](const CutGateway& cut) {
    return cut.peer_gateway && cut.peer_gateway->site_index != cut.site_index &&
           (may_hit_gateway(cut, site_index, gateway_index) ||
            cut.peer_gateway == CutGateway::PeerGateway{site_index, gateway_index});
  });
}

bool may_lose_other_site(const Scenario& scenario, size_t site_index, int gateway_index) {
  return may_stay_down(scenario, site_index, gateway_index) ||
         has_lasting_remote_cut(scenario, site_index, gateway_index) ||
         has_endless_event<CutGateway>(scenario, [&](const CutGateway& cut) {
           return !cut.peer_gateway && cut.peers == CutGateway::Peers::kOtherSites &&
                  may_hit_gateway(cut, site_index, gateway_index);
         });
}

bool may_lose_own_site(const Scenario& scenario, size_t site_index, int gateway_index) {
  return has_lasting_sibling_cut(scenario, site_index) &&
         has_endless_event<CutGateway>(scenario, [&](const CutGateway& cut) {
           return !cut.peer_gateway &&
                  (cut.peers == CutGateway::Peers::kClients || cut.peers == CutGateway::Peers::kCameras) &&
                  may_hit_gateway(cut, site_index, gateway_index);
         });
}

bool has_lasting_sibling_cut(const Scenario& scenario, size_t site_index) {
  return has_endless_event<CutGateway>(scenario, [&](const CutGateway& cut) {
    return cut.site_index == site_index && cut.peer_gateway && cut.peer_gateway->site_index == site_index;
  });
}

}  // namespace viewcast::fault_search
