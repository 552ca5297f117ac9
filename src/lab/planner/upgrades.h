// The purchases that `viewcast plan` compares, each as a changed copy of the scenario.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "lab/scenario/scenario.h"

namespace viewcast::planner {

struct UpgradeOptions {
  // To a site's uplink and downlink. It is the same for every site, so that the options are comparable purchases.
  double added_mbps = 100;
  double relay_mbps = 1000;
  std::vector<std::string> site_names;        // The sites to upgrade. Empty for all.
  std::vector<std::string> relay_site_names;  // The sites near which to try a relay. Empty for the most central one.
  std::map<std::string, double> uplink_limits_mbps;  // Of the sites that have an uplink_limit_mbps.
};

struct Upgrade {
  std::string kind;  // "upgrade" or "relay".
  std::string site_name;
  std::string description;
  scenario::Scenario scenario;
};

// Throws InputError for a name that no site has.
std::vector<Upgrade> list_upgrades(const scenario::Scenario& scenario, const UpgradeOptions& options);

}  // namespace viewcast::planner
