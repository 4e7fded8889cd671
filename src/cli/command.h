// How a subcommand joins the program: write NAME_command.cpp in this folder, with a function that
// takes the Commands, and name that function in command_list.h.
//
//     void add_audit_command(Commands& commands) {
//         auto folder = std::make_shared<std::string>();
//         commands.add("audit", "Check a recorded history", [=] { return run_audit(*folder); })
//             .add_option("folder", *folder)->required();
//     }
#pragma once

#include <functional>
#include <string>

#include "base/result.h"

namespace CLI {
class App;
}

namespace headroom::cli {

class Commands {
public:
    // Gives the exit code, or an error, which is printed and makes it 1.
    using Action = std::function<Result<int>()>;

    explicit Commands(CLI::App& program) : program_(program) {}
    // The action runs after all arguments are parsed. Add options to the result.
    CLI::App& add(const std::string& name, const std::string& help, Action action);
    // The same, one level down: `headroom export fills`. The parent's action may be empty.
    CLI::App& add(CLI::App& parent, const std::string& name, const std::string& help,
                  Action action);
    [[nodiscard]] const Action& chosen() const { return chosen_; }

private:
    CLI::App& program_;
    Action chosen_;
};

}  // namespace headroom::cli
