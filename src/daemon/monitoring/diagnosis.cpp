#include "daemon/monitoring/diagnosis.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <set>

namespace viewcast {
namespace {

// The sites to which a chain of links leads from the own one. A site's last report outlives its links.
std::set<std::string> find_reachable_sites(const SpaceStatus& status) {
  std::set<std::string> names{status.gateway.site_name};
  std::vector<const GatewayStatus*> queue;
  if (!status.gateway.is_isolated) queue.push_back(&status.gateway);
  for (size_t index = 0; index < queue.size(); ++index) {
    for (const SiteStatus& site : queue[index]->sites) {
      if (!site.link || names.contains(site.site_name)) continue;
      const GatewayStatus* report = status.find_gateway(site.site_name);
      if (report != nullptr && report->is_isolated) continue;
      names.insert(site.site_name);
      if (report != nullptr) queue.push_back(report);
    }
  }
  return names;
}

// `gateways` are those of the `reachable` sites.
std::vector<Problem> diagnose_absent_sites(const GatewayStatus& own, const std::set<std::string>& reachable,
                                           const std::vector<const GatewayStatus*>& gateways) {
  std::vector<Problem> problems;
  const auto add_site = [&](const char* kind, Severity severity, const std::string& name, std::string description,
                            const char* remedy) {
    Problem& problem = problems.emplace_back(Problem{kind, severity, name, "", std::move(description), remedy});
    problem.evidence = Evidence::kOutage;
    // The lost streams are those between the site and the rest of the space.
    problem.cost = measure_cost(
        gateways,
        [&, site = make_site_id(name)](const GatewayStatus& gateway, const ViewerStatus& /*viewer*/, StreamId stream) {
          return (stream.site == site) != (gateway.site_name == name);
        });
  };
  for (const std::string& name : own.departed_site_names) {
    add_site("site_stopped", Severity::kCritical, name,
             "its gateways were stopped, or each of their credentials that this gateway knows is revoked",
             "Unless the site has closed, run `systemctl start viewcast-gateway` on its gateways.");
  }
  for (const std::string& name : own.unknown_site_names) {
    add_site("site_unknown", Severity::kWarning, name, "it is a configured or former peer, but has not joined",
             "Start its gateways, and run `viewcast doctor` there.");
  }
  if (reachable.size() == 1 && own.sites.size() > 1) {
    add_site("site_isolated", Severity::kCritical, own.site_name,
             fmt::format("it is cut off from all {} other sites", own.sites.size()),
             "Check this site's router and Internet connection. If they work, check the other sites.");
    return problems;
  }
  for (const SiteStatus& site : own.sites) {
    if (reachable.contains(site.site_name)) continue;
    add_site("site_down", Severity::kCritical, site.site_name, "none of its gateways can be reached",
             own.sites.size() == 1
                 ? "Check the Internet connection at both sites, then `systemctl status viewcast-gateway` there."
                 : "Check the site's power and Internet connection, then `systemctl status viewcast-gateway` there.");
  }
  return problems;
}

// Selects `streams`, and those that an absent site or a stopped camera accounts for, whatever their refusals say.
StreamFilter select_stopped_streams(const GatewayStatus& own, const std::set<std::string>& reachable,
                                    const std::vector<const GatewayStatus*>& gateways, std::set<StreamId> streams) {
  std::set<SiteId> sites;
  for (const std::string& name : own.departed_site_names) sites.insert(make_site_id(name));
  for (const std::string& name : own.unknown_site_names) sites.insert(make_site_id(name));
  for (const SiteStatus& site : own.sites) {
    if (!reachable.contains(site.site_name)) sites.insert(site.site);
  }
  for (const GatewayStatus* gateway : gateways) {
    for (const CameraStatus& camera : gateway->cameras) {
      if (!camera.is_publishing) streams.insert({make_site_id(gateway->site_name), camera.camera_index});
    }
  }
  return [sites, streams](const GatewayStatus& /*viewer_gateway*/, const ViewerStatus& /*viewer*/, StreamId stream) {
    return sites.contains(stream.site) || streams.contains(stream);
  };
}

void add_peer_problems(std::vector<Problem>& problems, const SpaceStatus& status, const SiteStatus& site) {
  const GatewayStatus& own = status.gateway;
  if (status.find_gateway(site.site_name) == nullptr) {
    problems.push_back({"no_report", Severity::kWarning, site.site_name, "", "it is connected, but sends no status",
                        "Run `viewcast status` on its active gateway."});
  }
  if (site.frames_per_second != own.frames_per_second || site.deadline != own.deadline) {
    problems.push_back(
        {"settings_mismatch", Severity::kWarning, site.site_name, "",
         fmt::format("it has {} fps and a deadline of {} ms, but {} has {} fps and {} ms", site.frames_per_second,
                     site.deadline / 1ms, own.site_name, own.frames_per_second, own.deadline / 1ms),
         "Give every gateway the same [space] table."});
  }
}

// Of the problems with one key, the first keeps its text, and gets the highest cost.
std::vector<Problem> merge_duplicates(std::vector<Problem> problems) {
  std::ranges::stable_sort(problems, {}, &Problem::get_key);
  std::vector<Problem> merged;
  for (Problem& problem : problems) {
    if (merged.empty() || merged.back().get_key() != problem.get_key()) {
      merged.push_back(std::move(problem));
    } else if (problem.cost.lost_share_sum > merged.back().cost.lost_share_sum) {
      merged.back().cost = problem.cost;
    }
  }
  return merged;
}

}  // namespace

std::vector<Problem> diagnose_space(const SpaceStatus& status, const std::set<StreamId>& recently_stopped_streams) {
  // Every member refuses such a gateway, so all of them would seem to be down.
  if (status.gateway.revocations.is_gateway_revoked) {
    const std::string subject = fmt::format("gateway {}", status.gateway.gateway_index);
    return {{"gateway_revoked", Severity::kCritical, status.gateway.site_name, subject,
             "the credential of " + subject + " is revoked, so it knows nothing of the space",
             "Stop that gateway, or install its new bundle with --restart."}};
  }
  if (!status.active_index) {
    return {{"no_active_gateway", Severity::kCritical, status.gateway.site_name, "",
             fmt::format("gateway {} is a standby, and no active gateway reports to it", status.gateway.gateway_index),
             "Read `journalctl -u viewcast-gateway` on the site's gateways."}};
  }
  const std::set<std::string> reachable = find_reachable_sites(status);
  std::vector<const GatewayStatus*> gateways = status.list_gateways();
  std::erase_if(gateways, [&](const GatewayStatus* gateway) { return !reachable.contains(gateway->site_name); });
  std::vector<Problem> problems = diagnose_absent_sites(status.gateway, reachable, gateways);
  for (const SiteStatus& site : status.gateway.sites) {
    if (reachable.contains(site.site_name)) add_peer_problems(problems, status, site);
  }
  if (status.gateway.refuses_outside_viewers && !status.gateway.is_off_air) {
    problems.push_back(
        {.kind = "outside_viewers_refused",
         .site_name = status.gateway.site_name,
         .description = fmt::format("gateway {} refuses outside viewers, because it may have missed an `air off`",
                                    status.gateway.gateway_index),
         .remedy = "Reconnect it to another gateway. If the site should be on the air, run `viewcast air on` on it. "
                   "Give every camera and track the addresses of all the site's gateways.",
         .evidence = Evidence::kSetting});
  }
  for (const GatewayStatus* gateway : gateways)
    std::ranges::move(diagnose_site(*gateway, gateways), std::back_inserter(problems));
  std::ranges::move(
      diagnose_refusals(gateways, SiteNames(status),
                        select_stopped_streams(status.gateway, reachable, gateways, recently_stopped_streams)),
      std::back_inserter(problems));
  return merge_duplicates(std::move(problems));
}

}  // namespace viewcast
