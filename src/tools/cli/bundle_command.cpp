#include <fmt/core.h>

#include "tools/command_line/command.h"
#include "tools/space/bundles.h"

namespace viewcast {
namespace {

void run_command(BundleOptions options) {
  if (options.space_directory.empty()) options.space_directory = options.space_file.parent_path() / "space";
  if (options.output_directory.empty()) options.output_directory = options.space_file.parent_path() / "bundles";
  const BundleReport report = write_bundles(options);
  for (const std::filesystem::path& bundle : report.changed_bundles) fmt::print("{}\n", bundle.string());
  if (report.is_authority_new) {
    fmt::print(stderr, "Created the authority in {}. Keep this directory private, and back it up.\n",
               options.space_directory.string());
  }
  fmt::print(stderr, "Credentials issued: {}. Bundles changed: {}.\n", report.issued_credential_count,
             report.changed_bundles.size());
  for (const std::string& warning : report.warnings) fmt::print(stderr, "warning: {}\n", warning);
}

void add_command(CLI::App& application) {
  const auto options = std::make_shared<BundleOptions>();
  CLI::App* command = application.add_subcommand(
      "bundle", "Write each machine's files from a space file, and print the changed bundles");
  command->add_option("file", options->space_file, "The space's TOML file")->required();
  command->add_option("--space-directory", options->space_directory,
                      "The authority, created if absent; default: space, beside the file");
  command->add_option("--output-directory", options->output_directory, "Default: bundles, beside the file");
  command->add_flag("--restore-access", options->restores_access,
                    "Permit again what an earlier space file permitted, and a later one withdrew");
  command->callback([options] { run_command(*options); });
}

const CommandRegistration kRegistration(add_command);

}  // namespace
}  // namespace viewcast
