#include "lab/baselines/baseline_policies.h"
#include "lab/testbed/simulated_clocks.h"
#include "tools/cli/gateway_command.h"
#include "tools/command_line/command.h"

viewcast::BaselineFactory viewcast::load_baseline_factory(const GatewayHostOptions& /*options*/) {
  return make_baseline_policy;
}

int main(int argument_count, char** arguments) {
  viewcast::testbed::apply_clock_variable();
  return viewcast::run_command_line(argument_count, arguments);
}
