#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "daemon/monitoring/space_status.h"

namespace viewcast {
namespace {

using Json = nlohmann::json;
using Row = std::vector<std::string>;

// Names come from other sites, so a control character must not reach the terminal.
std::string get_text(const Json& value) {
  auto text = value.get<std::string>();
  std::ranges::replace_if(text, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return text;
}

// Null if a gateway of an earlier version has left the field out.
const Json& get_added_field(const Json& object, const char* name) {
  static const Json kNull;
  return object.contains(name) ? object.at(name) : kNull;
}

std::string format_number(const Json& value, int precision = 1) {
  return fmt::format("{:.{}f}", value.get<double>(), precision);
}

// The first row is the heading. A table with no other row is left out.
std::string format_table(std::string_view title, const std::vector<Row>& rows) {
  if (rows.size() == 1) return "";
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text = fmt::format("\n{}\n", title);
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) text += fmt::format("  {:{}}", row[column], widths[column]);
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string format_state_suffix(const Json& entry) {
  return entry.at("state") == "flowing" ? "" : fmt::format(":{}", get_text(entry.at("state")));
}

// "nyc > (lon > ber, sao)". Each node is printed once, so reports from different moments cannot cause a cycle.
std::string format_subtree(std::multimap<std::string, const Json*>& nodes_by_parent, const std::string& site) {
  std::vector<std::string> children;
  while (const auto entry = nodes_by_parent.extract(site)) {
    const std::string child = get_text(entry.mapped()->at("site"));
    children.push_back(child + format_state_suffix(*entry.mapped()) + format_subtree(nodes_by_parent, child));
  }
  if (children.empty()) return "";
  return children.size() == 1 ? " > " + children.front() : fmt::format(" > ({})", fmt::join(children, ", "));
}

void add_tree_row(std::vector<Row>& rows, const std::string& name, const std::string& source, const Json& nodes) {
  std::multimap<std::string, const Json*> nodes_by_parent;
  for (const Json& node : nodes) {
    if (get_text(node.at("site")) == source) continue;
    nodes_by_parent.emplace(node.at("parent").is_null() ? "" : get_text(node.at("parent")), &node);
  }
  if (nodes_by_parent.empty()) return;
  Row& row = rows.emplace_back(Row{name, source + format_subtree(nodes_by_parent, source), ""});
  for (const auto& [parent, node] : nodes_by_parent) {
    row.back() += get_text(node->at("site")) + format_state_suffix(*node) + (parent.empty() ? "" : "<" + parent) + " ";
  }
}

std::string format_trees(const Json& trees) {
  std::vector<Row> rows = {{"stream", "tree", "not attached"}};
  for (const Json& tree : trees) {
    const std::string stream = get_text(tree.at("stream"));
    const std::string source = get_text(tree.at("source"));
    add_tree_row(rows, stream, source, tree.at("nodes"));
    for (const Json& layer : get_added_field(tree, "upper_layers")) {
      add_tree_row(rows, stream + " layer " + format_number(layer.at("layer"), 0), source, layer.at("nodes"));
    }
  }
  return format_table("Trees", rows);
}

// "[1/3]" if only the first of three layers flows.
std::string format_layer_suffix(const Json& states) {
  const auto end = std::find_if(states.begin(), states.end(), [](const Json& state) { return state != "flowing"; });
  if (end == states.begin() || end == states.end()) return "";
  return fmt::format("[{}/{}]", std::distance(states.begin(), end), states.size());
}

std::string format_duration(double duration_s) {
  if (duration_s < 120) return fmt::format("{:.0f} s", duration_s);
  return duration_s < 7200 ? fmt::format("{:.0f} min", duration_s / 60) : fmt::format("{:.0f} h", duration_s / 3600);
}

std::string describe_problem(const Json& problem) {
  std::string text = get_text(problem.at("description"));
  if (get_added_field(problem, "is_recurring") == true) text += " (repeatedly)";
  const std::string cost = get_text(problem.value("cost", ""));
  return cost.empty() ? text : text + "; " + cost;
}

std::string format_problems(const Json& problems) {
  if (problems.is_null()) return "This gateway's version does not report problems.\n";
  std::string text = problems.empty() ? "No problems\n" : "Problems\n";
  for (const Json& problem : problems) {
    text += fmt::format("  {:8}  {}, for {}: {}\n{:12}{}\n", get_text(problem.at("severity")),
                        get_text(problem.at("site")), format_duration(problem.at("duration_s").get<double>()),
                        describe_problem(problem), "", get_text(problem.at("remedy")));
  }
  return text;
}

// Empty for a field that an earlier version lacks.
std::string format_added_number(const Json& object, const char* name, int precision = 1) {
  return get_added_field(object, name).is_null() ? "" : format_number(object.at(name), precision);
}

std::string format_unconfirmed_members(const Json& status) {
  std::vector<Row> rows = {{"reported by", "list", "member"}};
  for (const Json& gateway : status.at("gateways")) {
    const Json& revocations = get_added_field(gateway, "revocations");
    if (revocations.is_null()) continue;
    const auto add_row = [&](const std::string& member) {
      rows.push_back({get_text(gateway.at("site")), format_number(revocations.at("list_version"), 0), member});
    };
    const Json& members = revocations.at("unconfirmed_members");
    for (const Json& member : members) add_row(get_text(member));
    const auto member_count = revocations.at("unconfirmed_member_count").get<size_t>();
    if (member_count > members.size()) add_row(fmt::format("({} more)", member_count - members.size()));
  }
  return format_table("Members that have not confirmed the newest revocation list", rows);
}

std::string format_watchers(const Json& status) {
  std::vector<Row> rows = {{"site", "viewer", "cameras", "tracks"}};
  for (const Json& watcher : get_added_field(status, "watchers")) {
    std::string cameras;
    std::string tracks;
    for (const Json& index : watcher.at("camera_indexes")) cameras += format_number(index, 0) + " ";
    for (const Json& name : watcher.at("tracks")) tracks += get_text(name) + " ";
    rows.push_back({get_text(watcher.at("site")),
                    get_text(watcher.at("viewer")) + (watcher.at("is_outside") == true ? " (outside)" : ""), cameras,
                    tracks});
  }
  for (const Json& site : get_added_field(status, "unreported_sites")) {
    const bool has_report =
        std::ranges::any_of(status.at("gateways"), [&](const Json& gateway) { return gateway.at("site") == site; });
    rows.push_back(
        {get_text(site), has_report ? "(a gateway is unreachable, and may have more)" : "(no report)", "", ""});
  }
  return format_table("Watching " + get_text(status.at("gateways").at(0).at("site")), rows);
}

// Collects one row of each table from each gateway in turn.
class GatewayTables {
 public:
  void add_gateway(const Json& gateway) {
    const std::string site = get_text(gateway.at("site"));
    add_site(site, gateway);
    if (gateway.contains("time")) timing_.push_back({site, get_text(gateway.at("time").at("description"))});
    for (const Json& other : gateway.at("sites")) add_link(site, other);
    for (const Json& viewer : gateway.at("viewers")) add_viewer(site, viewer);
    for (const Json& camera : gateway.at("cameras")) add_camera(site, camera);
    for (const auto& [cause, count] : gateway.at("drops").items()) {
      if (count != 0) drops_.push_back({site, get_text(cause), format_number(count, 0)});
    }
  }

  [[nodiscard]] std::string format_tables() const {
    return format_table("Sites", sites_) + format_table("Timing", timing_) + format_table("Links", links_) +
           format_table("Viewers", viewers_) + format_table("Refusals", refusals_) + format_table("Layers", layers_) +
           format_table("Free-running cameras", rigs_) + format_table("Drops since start", drops_);
  }

 private:
  void add_site(const std::string& site, const Json& gateway) {
    const auto count_flags = [](const Json& entries, const char* flag) {
      return fmt::format("{}/{}",
                         std::ranges::count_if(entries, [&](const Json& entry) { return entry.at(flag) == true; }),
                         entries.size());
    };
    sites_.push_back(
        {site, format_number(gateway.at("index"), 0) + (gateway.at("is_active") == true ? " active" : " standby"),
         count_flags(gateway.at("siblings"), "is_alive"), format_number(gateway.at("uplink_mbps")),
         format_number(gateway.at("downlink_mbps")), format_number(gateway.at("clock_error_ms")),
         count_flags(gateway.at("cameras"), "is_publishing"), std::to_string(gateway.at("viewers").size()),
         format_added_number(gateway, "uplink_use_mbps"), format_added_number(gateway, "report_age_s"),
         format_added_number(gateway, "quality", 2)});
  }

  void add_link(const std::string& site, const Json& other) {
    const Json& link = other.at("link");
    if (link.is_null()) return;
    links_.push_back({site, get_text(other.at("site")), format_number(link.at("capacity_mbps")),
                      format_number(link.at("delay_ms")), format_number(link.at("queue_delay_ms")),
                      format_number(link.at("loss_percent"), 2), format_number(link.at("clock_error_ms")),
                      link.at("is_in_use") == true ? "yes" : "no"});
  }

  void add_viewer(const std::string& site, const Json& viewer) {
    std::string ranking;
    for (const Json& entry : viewer.at("ranking")) {
      const std::string stream = get_text(entry.at("stream"));
      ranking +=
          stream + format_state_suffix(entry) + format_layer_suffix(get_added_field(entry, "layer_states")) + " ";
      if (!entry.contains("detail")) continue;
      refusals_.push_back({site, get_text(viewer.at("name")), stream,
                           entry.at("state") == "flowing" ? "unsynchronized" : get_text(entry.at("state")),
                           get_text(entry.at("detail").at("text"))});
    }
    viewers_.push_back({site, get_text(viewer.at("name")),
                        viewer.at("is_paused") == true ? "paused" : format_added_number(viewer, "quality", 2),
                        viewer.at("quality").is_null() ? "" : format_number(viewer.at("latency_ms"), 0),
                        format_number(viewer.at("refusal_count"), 0), ranking});
  }

  void add_camera(const std::string& site, const Json& camera) {
    const std::string stream = site + "/" + format_number(camera.at("index"), 0);
    if (const Json& sensor_fps = get_added_field(camera, "sensor_fps"); !sensor_fps.is_null()) {
      rigs_.push_back({stream, format_number(sensor_fps, 3), format_number(camera.at("grid_offset_ms"))});
    }
    size_t index = 0;
    for (const Json& layer : get_added_field(camera, "layers")) {
      layers_.push_back({stream, std::to_string(index++), format_number(layer.at("rate_mbps"), 2),
                         format_number(layer.at("period_ms")), format_number(layer.at("burst_bytes"), 0),
                         format_number(layer.at("added_utility"), 2),
                         layer.at("is_inter_coded") == true ? "yes" : "no"});
    }
  }

  std::vector<Row> refusals_ = {{"site", "viewer", "stream", "reason", "cause"}};
  std::vector<Row> layers_ = {{"stream", "layer", "Mbps", "period ms", "burst bytes", "added utility", "inter-coded"}};
  std::vector<Row> sites_ = {{"site", "gateway", "siblings up", "uplink Mbps", "downlink Mbps", "clock error ms",
                              "cameras", "viewers", "uplink use Mbps", "report age s", "quality"}};
  std::vector<Row> timing_ = {{"site", "timing"}};
  std::vector<Row> links_ = {{"from", "to", "Mbps", "delay ms", "queue ms", "loss %", "clock error ms", "in use"}};
  std::vector<Row> viewers_ = {{"site", "viewer", "quality", "latency ms", "refusals", "ranking"}};
  std::vector<Row> rigs_ = {{"camera", "sensor fps", "from tick ms"}};
  std::vector<Row> drops_ = {{"site", "cause", "count"}};
};

}  // namespace

std::string format_status_text(std::string_view status_json) try {
  const Json status = Json::parse(status_json);
  if (status.at("version") != kStatusVersion) {
    throw std::runtime_error(fmt::format("the status has version {}; this program reads version {}",
                                         format_number(status.at("version"), 0), kStatusVersion));
  }
  GatewayTables tables;
  for (const Json& gateway : status.at("gateways")) tables.add_gateway(gateway);
  std::string text = format_problems(get_added_field(status, "problems")) + format_watchers(status) +
                     tables.format_tables() + format_unconfirmed_members(status) + format_trees(status.at("trees"));
  const Json& gateway = status.at("gateways").at(0);
  if (const Json& index = get_added_field(gateway, "active_index"); !index.is_null() && index != gateway.at("index")) {
    text += fmt::format("\nThis gateway is a standby, and shows the figures of gateway {}.\n", format_number(index, 0));
  }
  return text;
} catch (const Json::exception& error) {
  throw std::runtime_error(fmt::format("the response is not a viewcast status: {}", error.what()));
}

}  // namespace viewcast
