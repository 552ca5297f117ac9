// Each *_command.cpp file adds its subcommands to the viewcast executable through a static CommandRegistration.
#pragma once

#include <CLI/CLI.hpp>

namespace viewcast {

// `add_command` defines a subcommand and its callback. The callback reports bad input by throwing InputError (exit
// code 2), and any other exit code by throwing CLI::RuntimeError.
class CommandRegistration {
 public:
  using AddCommand = void (*)(CLI::App& application);
  explicit CommandRegistration(AddCommand add_command) noexcept;
};

}  // namespace viewcast
