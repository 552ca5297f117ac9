// Collects samples, and writes them in the text format of Prometheus.
#pragma once

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <map>

namespace viewcast {

inline constexpr const char* kMetricsContentType = "text/plain; version=0.0.4; charset=utf-8";

using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricSet {
 public:
  // A name that ends in "_total" is a counter, any other a gauge.
  template <typename Number>
  void add_sample(const std::string& name, const char* help, Number value, Labels labels = {}) {
    prometheus::MetricFamily& family = families_[name];
    family.name = "viewcast_" + name;
    family.help = help;
    family.type = name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }

  std::string take_text() {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (auto& entry : families_) families.push_back(std::move(entry.second));
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  std::map<std::string, prometheus::MetricFamily> families_;
};

}  // namespace viewcast
