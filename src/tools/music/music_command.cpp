#include "tools/music/music_command.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <ranges>

#include "core/base/error.h"
#include "tools/music/piece_file.h"

namespace viewcast::music {
namespace {

constexpr const char* kWhitespace = " \t\r\n";

struct Syntax {
  std::string_view name;
  Action action;
  size_t min_argument_count;
  size_t max_argument_count;
};

constexpr Syntax kSyntaxes[] = {
    {"load", Action::kLoad, 1, 1},     {"play", Action::kPlay, 0, 1},     {"count_in", Action::kCountIn, 0, 1},
    {"pause", Action::kPause, 0, 1},   {"seek", Action::kSeek, 1, 1},     {"tempo", Action::kTempo, 1, 3},
    {"cancel", Action::kCancel, 0, 1}, {"status", Action::kStatus, 0, 0},
};

std::string format_argument(const osc::Argument& argument) {
  return std::visit([](const auto& value) { return fmt::format("{}", value); }, argument);
}

// Returns NaN unless `text` is a number. A decimal comma counts as a point.
double parse_number(std::string text) {
  text.erase(text.find_last_not_of(kWhitespace) + 1);
  text.erase(0, text.find_first_not_of(kWhitespace));
  std::ranges::replace(text, ',', '.');
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size() ? value : NAN;
}

// Also accepts "MINUTES:SECONDS" and "HOURS:MINUTES:SECONDS".
double parse_seconds(const std::string& text) {
  const size_t separator = text.rfind(':');
  if (separator == std::string::npos) return parse_number(text);
  const double seconds = parse_number(text.substr(separator + 1));
  if (std::ranges::count(text, ':') > 2 || text.find('-') != std::string::npos || seconds >= 60) return NAN;
  return (60 * parse_seconds(text.substr(0, separator))) + seconds;
}

double read_number(const osc::Argument& argument, const char* name, double minimum, double maximum) {
  const double value = parse_number(format_argument(argument));
  if (value >= minimum && value <= maximum) return value;
  throw InputError(fmt::format("{} is \"{}\"; expected a number from {} to {}", name,
                               osc::format_untrusted_text(format_argument(argument)), minimum, maximum));
}

int read_count(const osc::Argument& argument, const char* name, int minimum, int maximum) {
  const double value = read_number(argument, name, minimum, maximum);
  if (value != std::round(value)) throw InputError(fmt::format("{} is {}; expected a whole number", name, value));
  return static_cast<int>(value);
}

double read_position(const osc::Argument& argument, const char* name) {
  const double value = parse_seconds(format_argument(argument));
  if (value >= 0 && value <= to_seconds(kMaxPieceDuration)) return value;
  throw InputError(fmt::format("{} is \"{}\"; expected seconds or MINUTES:SECONDS, of at most {} hours", name,
                               osc::format_untrusted_text(format_argument(argument)), kMaxPieceDuration / 1h));
}

Command read_command(Action action, const std::vector<osc::Argument>& arguments) {
  Command command{.action = action};
  if (arguments.empty()) return command;
  if (action == Action::kLoad) {
    command.piece = format_argument(arguments[0]);
  } else if (action == Action::kSeek) {
    command.position_s = read_position(arguments[0], "the position");
  } else if (action == Action::kTempo) {
    command.tempo.beats_per_minute = read_number(arguments[0], "the tempo", 30, 400);
    if (arguments.size() > 1)
      command.tempo.beats_per_bar = read_count(arguments[1], "the number of beats in a bar", 1, 12);
    if (arguments.size() > 2) command.tempo.first_beat_s = read_position(arguments[2], "the first beat");
  } else if (action == Action::kCountIn && arguments[0] != osc::Argument(0.0) && arguments[0] != osc::Argument(1.0)) {
    // A button's 1 and 0 are numbers. The command line and the page send strings, so they can ask for one beat.
    command.beat_count = read_count(arguments[0], "the number of beats", 1, 32);
  } else if (parse_number(format_argument(arguments[0])) == 0) {
    command.action = Action::kStatus;  // A controller's button sends 0 when it is released.
  } else if (parse_number(format_argument(arguments[0])) != 1) {
    throw InputError(fmt::format("the argument is \"{}\"; expected none, or a button's 1 or 0",
                                 osc::format_untrusted_text(format_argument(arguments[0]))));
  }
  return command;
}

}  // namespace

Command parse_command(const osc::Message& message) try {
  const auto* syntax = std::ranges::find(kSyntaxes, message.get_address().substr(kCommandPrefix.size()), &Syntax::name);
  if (syntax == std::end(kSyntaxes)) {
    throw InputError(fmt::format("unknown command; expected one of {}",
                                 fmt::join(std::views::transform(kSyntaxes, &Syntax::name), ", ")));
  }
  const std::vector<osc::Argument> arguments = message.read_arguments();
  if (arguments.size() < syntax->min_argument_count) throw InputError("an argument is missing");
  if (arguments.size() > syntax->max_argument_count)
    throw InputError(
        fmt::format("it has {} arguments; expected at most {}", arguments.size(), syntax->max_argument_count));
  Command command = read_command(syntax->action, arguments);
  command.message = message.bytes;
  return command;
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", osc::format_untrusted_text(message.get_address()), error.what()));
}

std::string format_position(double position_s) {
  const int64_t tenth_count = std::llround(std::max(position_s, 0.0) * 10);
  return fmt::format("{}:{:02}.{}", tenth_count / 600, tenth_count % 600 / 10, tenth_count % 10);
}

}  // namespace viewcast::music
