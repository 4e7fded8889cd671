#include "console/commands.h"

#include "base/parse.h"
#include "console/documents.h"
#include "console/footing.h"
#include "console/json.h"
#include "operate/account.h"
#include "operate/adapters.h"
#include "operate/credit_change.h"
#include "operate/repeats.h"
#include "operate/words.h"
#include "runtime/clock.h"

namespace headroom::console {
namespace {

constexpr Duration command_timeout = 5s;
constexpr Duration note_timeout = 1s;
// A change may first wait for the day's orders to end.
constexpr Duration change_timeout = 30s;

Result<Query> fields_of(const HttpRequest& request) {
    if (request.form.empty()) return parse_fields(request.body);
    Query fields;
    for (const FormPart& part : request.form) {
        if (!part.filename.empty()) continue;
        if (part.content.size() > body_bytes_max) {
            return failure("'{}' is too long for a field, and is not sent as a file", part.name);
        }
        if (!fields.emplace(part.name, part.content).second) {
            return failure("'{}' is given twice", part.name);
        }
    }
    return fields;
}

std::string signed_in(const Caller& caller, const HttpRequest& request) {
    return fmt::format("{} (signed in from {})", caller.login, request.peer);
}

// At a character's end, and with no control character, so that the ledger takes it.
std::string shortened(std::string text) {
    constexpr std::size_t bytes_max = 700;
    std::ranges::replace_if(
        text, [](unsigned char c) { return c < ' ' || c == 127; }, ' ');
    if (text.size() <= bytes_max) return text;
    std::size_t end = bytes_max;
    while (end > 0 && (static_cast<unsigned char>(text[end]) & 0xC0) == 0x80) --end;
    return text.substr(0, end) + "...";
}

// Its id is not the proposal's, or a repeat of that would pass for one that the ledger has taken.
Command note_of(const DroppedProposal& dropped) {
    const auto& [proposal, rejected_by, wall_ns] = dropped;
    const bool has_lapsed = rejected_by.empty();
    return {.id = proposal.id ^ static_cast<std::uint64_t>(wall_ns),
            .kind = CommandKind::note,
            .scope = Scope::firm,
            .desk = shortened(fmt::format("{} the proposal of {} to {}",
                                          has_lapsed ? "drop, as nobody approved it," : "reject",
                                          proposal.login, proposal.what)),
            .who = has_lapsed ? "the console" : rejected_by,
            .why = shortened("it was proposed for: " + proposal.request.fields.at("why")),
            .wall_ns = wall_ns};
}

// An approval that is only repeated finds what it has itself changed.
Result<> check_footing(operate::Session& session, const Proposal& proposal) {
    const operate::Request& request = proposal.request;
    const std::uint32_t shard = request.proposed ? session.deciding_shard(*request.proposed) : 0;
    return footing_of(session, request, command_timeout)
        .and_then([&](const Buffer& footing) {
            return footing == proposal.footing
                       ? true
                       : session.has_taken(proposal.id, command_timeout, shard);
        })
        .and_then([](bool stands) {
            return stands ? Result<>{} : failure("{}", operate::outdated_refusal);
        });
}

// Empty unless it takes room, and has left its account with too little.
std::string shortfall_after(operate::Session& session, const operate::Request& request) {
    const auto name = request.fields.find("account");
    if ((request.action != "cap" && request.action != "withdraw") || name == request.fields.end())
        return {};
    const auto detail = operate::account_named(session, name->second, note_timeout);
    const Money room = detail ? detail->row.room + detail->row.unaccounted : Money{};
    if (room >= Money{}) return {};
    return fmt::format("the account is now {} over its limit", operate::money_text(Money{} - room));
}

HttpResponse not_waiting() {
    return error_response(404, "no such proposal waits to be approved or rejected");
}

}  // namespace

HttpResponse session_error(const operate::Session& session, int status, const std::string& cause) {
    return error_response(session.is_cut_off() ? 503 : status, cause);
}

HttpResponse Commands::give(const std::string& action, const HttpRequest& request,
                            const Caller& caller) {
    const Instant asked_at = runtime::now();
    if (caller.login.empty() && action != "kill" && action != "close-day" && has_logins(file_))
        return error_response(403, "the shared token may only stop trading; use your own login");
    const bool is_change =
        action == "set-credit" || operate::is_change(action) || operate::is_for_adapter(action);
    if (caller.login.empty() && is_change) return error_response(403, "this needs your own login");
    auto fields = fields_of(request);
    if (!fields) return error_response(400, fields.error());
    std::string& who = (*fields)["who"];
    if (!caller.login.empty()) {
        who = signed_in(caller, request);
    } else if (who.find_first_not_of(" \t") != std::string::npos) {
        who += " via " + request.peer;
    }
    const auto uploads = Uploads::save(file_, request.form);
    if (!uploads) return error_response(400, uploads.error());
    auto session = live_.open_session();
    if (!session) return error_response(503, session.error());
    Proposal asked{.login = caller.login,
                   .request = {.action = action,
                               .fields = std::move(*fields),
                               .paths = (*uploads)->paths_for(action)},
                   .uploads = *uploads};
    const auto unknown = operate::unanswered_repeat(asked.request.fields);
    const HttpResponse response = is_change ? change(*session, std::move(asked), asked_at)
                                            : act(*session, std::move(asked), asked_at);
    return response.status == 503 && unknown ? answer(*unknown, asked_at) : response;
}

HttpResponse Commands::act(operate::Session& session, Proposal asked, Instant asked_at) {
    operate::Request& request = asked.request;
    if (file_.second_operator && !request.seconded) {
        const auto command = command_of(session, request, command_timeout);
        if (!command) return session_error(session, 400, command.error());
        const auto needs = needs_second_operator(session, request, *command, command_timeout);
        if (!needs) return error_response(503, needs.error());
        asked.id = command->id;
        asked.what = operate::describe(*command, *session.reference());
        if (request.fields.contains("date")) asked.what += " as " + request.fields.at("date");
        // The ledger takes an id once, so a repeat of what it has needs no second approval.
        const auto is_repeat =
            *needs && request.fields.contains("id")
                ? session.has_taken(asked.id, command_timeout, session.deciding_shard(*command))
                : false;
        if (!is_repeat) return error_response(503, is_repeat.error());
        if (*needs && !*is_repeat) {
            request.proposed = std::make_shared<Command>(*command);
            return propose(session, std::move(asked));
        }
        request.seconded = *is_repeat;
    }
    auto receipt = perform(session, request, command_timeout);
    if (receipt && receipt->state == CommandState::in_force)
        receipt->warning = shortfall_after(session, request);
    return receipt ? answer(*receipt, asked_at) : session_error(session, 400, receipt.error());
}

HttpResponse Commands::change(operate::Session& session, Proposal asked, Instant asked_at) {
    using Stage = operate::ChangeReport::Stage;
    auto report = operate::is_for_adapter(asked.request.action)
                      ? ask_adapters(file_, session.client(), asked.request)
                  : asked.request.action == "set-credit"
                      ? change_credit(session, asked.request, change_timeout)
                      : perform_change(session, asked.request, change_timeout);
    if (!report) return session_error(session, 400, asked.uploads->without_folder(report.error()));
    asked.id = report->receipt.id;
    if (report->stage == Stage::sent) return answer(report->receipt, asked_at, report->lines);
    if (report->stage == Stage::unconfirmed) {
        constexpr auto cause =
            "nothing was changed; if each line marked CHECK is right, confirm it";
        return {400, with_lines(error_response(400, cause).body, report->lines)};
    }
    if (report->stage != Stage::unseconded) {
        return {200, with_lines(state_json(asked.id, "unchanged", "Nothing was changed"),
                                report->lines)};
    }
    const bool is_doubted = report->lines.back().starts_with("CHECK ");
    asked.what = report->what + (is_doubted ? ", despite the lines marked CHECK" : "");
    asked.lines = std::make_shared<std::vector<std::string>>(std::move(report->lines));
    return propose(session, std::move(asked));
}

HttpResponse Commands::propose(operate::Session& session, Proposal proposal) {
    if (proposal.login.empty())
        return error_response(403, "this needs two operators, each with their own login");
    auto footing = footing_of(session, proposal.request, command_timeout);
    if (!footing) return error_response(503, footing.error());
    proposal.footing = std::move(*footing);
    const std::uint64_t id = proposal.id;
    proposal.wall_ns = runtime::wall_ns();
    proposal.request.fields["id"] = operate::id_text(id);
    const auto added = proposals_.add(std::move(proposal));
    if (!added) return error_response(400, added.error());
    return {202, state_json(id, "proposed", "proposed, and waits for a second operator")};
}

std::optional<Proposal> Commands::proposal_named(const std::string& id) {
    const auto number = parse_number<std::uint64_t>(id, 16);
    return number ? proposals_.find(*number) : std::nullopt;
}

HttpResponse Commands::show(const std::string& id) {
    const auto proposal = proposal_named(id);
    if (!proposal) return error_response(404, "no such proposal waits");
    return {200, with_lines(state_json(proposal->id, "proposed", proposal->what),
                            proposal->lines ? *proposal->lines : std::vector<std::string>{})};
}

HttpResponse Commands::settle(const std::string& path, const HttpRequest& request,
                              const Caller& caller) {
    const Instant asked_at = runtime::now();
    const std::size_t slash = std::min(path.find('/'), path.size());
    const std::string verb = path.substr(slash);
    auto proposal = proposal_named(path.substr(0, slash));
    if (!proposal || (verb != "/approve" && verb != "/reject")) return not_waiting();
    if (caller.login.empty()) return error_response(403, "this needs your own login");
    if (verb == "/reject") return reject(proposal->id, signed_in(caller, request));
    if (!has_login(file_, proposal->login))
        return error_response(403, "the login that proposed this has been ended");
    if (caller.login == proposal->login)
        return error_response(403, "another operator must approve your proposal");
    auto session = live_.open_session();
    if (!session) return error_response(503, session.error());
    if (!proposals_.begin_approval(proposal->id)) return not_waiting();
    proposal->request.seconded = true;
    proposal->request.lines_seen = proposal->lines;
    proposal->request.fields["who"] += ", approved by " + caller.login;
    const Result<> stands = check_footing(*session, *proposal);
    HttpResponse response = !stands           ? session_error(*session, 400, stands.error())
                            : proposal->lines ? change(*session, *proposal, asked_at)
                                              : act(*session, *proposal, asked_at);
    if (response.status < 400) {
        proposals_.on_approved(proposal->id, caller.login);
    } else if (response.status < 500) {
        proposals_.on_refused(proposal->id, caller.login,
                              Json::parse(response.body).value("error", ""));
        note_dropped(*session);
    }
    if (response.status == 503) proposals_.withdraw_approval(proposal->id);
    return response;
}

bool Commands::note_dropped(operate::Session& session) {
    for (const DroppedProposal& each : proposals_.dropped()) {
        if (!session.submit({.command = note_of(each)}, note_timeout).state) return false;
        proposals_.on_noted(each.proposal.id);
        monitor_.expire();
    }
    return true;
}

// A rejection only takes away, so it stands while the ledger is silent.
HttpResponse Commands::reject(std::uint64_t id, const std::string& who) {
    const Proposals::Rejection rejection = proposals_.reject(id, who);
    if (rejection == Proposals::Rejection::not_waiting) return not_waiting();
    if (rejection == Proposals::Rejection::done) {
        auto session = live_.open_session();
        const bool is_noted = session && note_dropped(*session);
        return {200, state_json(id, "rejected",
                                is_noted ? "rejected"
                                         : "rejected, and will be recorded once shard 0 answers")};
    }
    return error_response(
        409, "it has been approved, and may be in force; approve it again to learn whether it is");
}

HttpResponse Commands::answer(operate::Receipt receipt, Instant asked_at,
                              std::span<const std::string> lines) {
    receipt.elapsed = runtime::now() - asked_at;
    if (receipt.state == CommandState::rejected) return error_response(400, receipt.error);
    monitor_.expire();
    const int status = !receipt.state ? 504 : receipt.state == CommandState::saved ? 202 : 200;
    return {status,
            lines.empty() ? receipt_json(receipt) : with_lines(receipt_json(receipt), lines)};
}

}  // namespace headroom::console
