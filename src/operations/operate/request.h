// Operators' requests in their own words. The command line and the HTTP API both come through here.
#pragma once

#include "csv/reference_files.h"
#include "operate/account.h"
#include "operate/fields.h"

namespace headroom::operate {

// `action` is one of kill, revive, deposit, withdraw, cap, restrict, unrestrict, confirm-prices,
// add-venue, retire-exchange, controls, set-terms, close-only, locate, load-locates, close-day and
// open-day, or one in changes.h; docs/http-api.md lists the fields of each.
struct Request {
    std::string action;
    std::map<std::string, std::string> fields;
    bool seconded = false;  // A second operator has approved it.
    // The files that a change reads. They are no fields, so that no caller of the API can name one.
    std::map<std::string, config::Path> paths;
    // For a change that is seconded: the lines that both operators saw.
    std::shared_ptr<const std::vector<std::string>> lines_seen;
    // For any other request that is seconded: what its words came to when it was proposed.
    std::shared_ptr<const Command> proposed;
};

inline constexpr std::string_view unseconded_refusal =
    "this needs a second operator: propose it in the console";
inline constexpr std::string_view outdated_refusal =
    "it would no longer do what was shown; propose it again";

// For Command::amount.
Money digest_of(std::string_view text);
// A command with the fields that all have: who, why and perhaps id.
Command read_notes(Fields& fields);
// Fails, naming the field, on one that is missing, unfit or not the action's.
Result<Command> command_of(Session& session, const Request& request, Duration timeout);
// Whether the cluster file asks for one, and the command would raise a limit or loosen a control.
Result<bool> needs_second_operator(Session& session, const Request& request, const Command& command,
                                   Duration timeout);
Result<CommandRequest> import_of(Session& session, const csv::ReferenceFiles& files,
                                 const std::string& who, const std::string& why, Duration timeout);

// An error means that nothing was sent.
Result<Receipt> perform(Session& session, const Request& request, Duration timeout);
Result<Receipt> import_files(Session& session, const csv::ReferenceFiles& files,
                             const std::string& who, const std::string& why, Duration timeout);

}  // namespace headroom::operate
