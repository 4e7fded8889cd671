#include "console/commands.h"

#include "base/parse.h"
#include "console/documents.h"
#include "operate/words.h"

namespace headroom::console {
namespace {

constexpr Duration command_timeout = 5s;

}  // namespace

HttpResponse session_error(const operate::Session& session, int status, const std::string& cause) {
    return error_response(session.is_cut_off() ? 503 : status, cause);
}

HttpResponse Commands::give(const std::string& action, const HttpRequest& request,
                            const Caller& caller) {
    if (caller.login.empty() && action != "kill" && action != "close-day" && has_logins(file_))
        return error_response(403, "the shared token may only stop trading; use your own login");
    auto fields = parse_fields(request.body);
    if (!fields) return error_response(400, fields.error());
    std::string& who = (*fields)["who"];
    if (!caller.login.empty()) {
        who = fmt::format("{} (signed in from {})", caller.login, request.peer);
    } else if (who.find_first_not_of(" \t") != std::string::npos) {
        who += " via " + request.peer;
    }
    auto session = operate::Session::open(file_, founding_);
    if (!session) return error_response(503, session.error());
    const operate::Request asked{action, std::move(*fields)};
    if (file_.second_operator) {
        const auto command = command_of(*session, asked, command_timeout);
        if (!command) return session_error(*session, 400, command.error());
        const auto needs = needs_second_operator(*session, *command, command_timeout);
        if (!needs) return error_response(503, needs.error());
        if (*needs) return propose(asked, *command, caller, *session->reference());
    }
    return carry_out(*session, asked);
}

HttpResponse Commands::propose(operate::Request request, const Command& command,
                               const Caller& caller, const Reference& reference) {
    if (caller.login.empty())
        return error_response(403, "this needs two operators, each with their own login");
    request.fields["id"] = operate::id_text(command.id);
    const auto added = proposals_.add({command.id, command.wall_ns, caller.login,
                                       operate::describe(command, reference), std::move(request)});
    if (!added) return error_response(400, added.error());
    return {202, state_json(command.id, "proposed", "proposed, and waits for a second operator")};
}

HttpResponse Commands::settle(const std::string& path, const Caller& caller) {
    const std::size_t slash = std::min(path.find('/'), path.size());
    const auto id = parse_number<std::uint64_t>(path.substr(0, slash), 16);
    const std::string verb = path.substr(slash);
    auto proposal = id ? proposals_.find(*id) : std::nullopt;
    if (!proposal || (verb != "/approve" && verb != "/reject"))
        return error_response(404, "no such proposal waits to be approved or rejected");
    if (caller.login.empty()) return error_response(403, "this needs your own login");
    if (verb == "/reject") {
        proposals_.remove(proposal->id);
        return {200, state_json(proposal->id, "rejected", "rejected")};
    }
    if (caller.login == proposal->login)
        return error_response(403, "another operator must approve your proposal");
    auto session = operate::Session::open(file_, founding_);
    if (!session) return error_response(503, session.error());
    proposal->request.seconded = true;
    proposal->request.fields["who"] += ", approved by " + caller.login;
    HttpResponse response = carry_out(*session, proposal->request);
    if (response.status < 500) proposals_.remove(proposal->id);
    return response;
}

HttpResponse Commands::carry_out(operate::Session& session, const operate::Request& request) {
    const auto receipt = perform(session, request, command_timeout);
    if (!receipt) return session_error(session, 400, receipt.error());
    if (receipt->state == CommandState::rejected) return error_response(400, receipt->error);
    monitor_.expire();
    const int status = !receipt->state ? 504 : receipt->state == CommandState::saved ? 202 : 200;
    return {status, receipt_json(*receipt)};
}

}  // namespace headroom::console
