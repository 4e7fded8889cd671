#include "operate/adapters.h"

#include "broker/control.h"

namespace headroom::operate {
namespace {

using broker::VenueAction;
using broker::VenueAnswer;
using broker::VenueCommand;
using Stage = ChangeReport::Stage;

// Gives it in words too.
std::string read_target(const std::string& action, Fields& fields, VenueCommand& command) {
    if (action == "venue-end") {
        command.action = VenueAction::end_order;
        command.target = fields.text("order");
        return fmt::format("end the venue's order {}", command.target);
    }
    const bool by_account = fields.has("account");
    command.action = by_account ? VenueAction::dismiss_account : VenueAction::dismiss;
    command.target = fields.text(by_account ? "account" : "number");
    return fmt::format("dismiss the venue's held report{} {}", by_account ? "s of" : "",
                       command.target);
}

void list(NodeId node, const VenueAnswer& answer, std::vector<std::string>& lines) {
    lines.push_back(fmt::format("{}: held reports {}, orders in doubt {}{}", node_name(node),
                                answer.count, answer.orders.size(),
                                answer.orders.size() < VenueAnswer::lines_max ? "" : " or more"));
    for (const std::string& line : answer.held) lines.push_back("  " + line);
    for (const std::string& line : answer.orders) lines.push_back("  order " + line);
}

// Two operators dismiss only those that both have seen.
Result<std::vector<std::string>> held_for(runtime::Client& client, NodeId node,
                                          const VenueCommand& dismissal) {
    const VenueCommand query{.id = client.loop().random(), .target = dismissal.target};
    const auto reply = client.ask<VenueAnswer>({node}, query, 10s);
    if (!reply) return failure("{} does not answer", node_name(node));
    if (reply->message.count > VenueAnswer::lines_max)
        return failure("over {} reports are held; dismiss some by number", VenueAnswer::lines_max);
    return reply->message.held;
}

// The adapter's books keep no action, so shard 0 gets a note of it.
void record(const config::ClusterFile& file, Command note, std::string what, ChangeReport& report) {
    note.kind = CommandKind::note;
    note.scope = Scope::firm;
    note.desk = std::move(what);
    auto session = Session::open_without_reference(file);
    const auto state =
        session ? session->submit({.command = std::move(note)}, 3s).state : std::nullopt;
    if (state.value_or(CommandState::rejected) == CommandState::rejected)
        report.lines.emplace_back(
            "shard 0 has saved no note of this, so only the adapter's log may have it");
}

}  // namespace

Result<std::vector<NodeId>> find_adapters(const config::ClusterFile& file,
                                          const std::string& name) {
    std::vector<NodeId> nodes = file.nodes(Role::exchange);
    std::erase_if(nodes, [&](NodeId each) {
        const auto found = file.placements.find(node_name(each));
        return found == file.placements.end() || !found->second.is_adapter() ||
               (!name.empty() && name != found->first);
    });
    if (!nodes.empty()) return nodes;
    return failure("{} has no adapter to a venue{}", file.path.string(),
                   name.empty() ? "" : " named " + name);
}

bool is_for_adapter(std::string_view action) {
    return action == "venue-list" || action == "venue-end" || action == "venue-dismiss";
}

Result<ChangeReport> ask_adapters(const config::ClusterFile& file, runtime::Client& client,
                                  const Request& request) {
    const bool lists = request.action == "venue-list";
    auto texts = request.fields;
    if (lists) texts["why"] = "to look";
    Fields fields(std::move(texts));
    const Command notes = read_notes(fields);
    VenueCommand command{.id = notes.id, .who = notes.who, .why = notes.why};
    ChangeReport report{.stage = lists ? Stage::shown : Stage::sent,
                        .what = lists ? "" : read_target(request.action, fields, command),
                        .receipt = {.id = notes.id, .state = CommandState::in_force}};
    const std::string name = fields.has("node") ? fields.text("node") : "";
    if (auto read = fields.finish(); !read) return tl::unexpected(read.error());
    const bool is_proposed = !lists && file.second_operator && !request.seconded;
    const bool shows_held = command.action == VenueAction::dismiss_account && file.second_operator;
    ChangeReport proposal{Stage::unseconded, report.what, {report.what}, {.id = notes.id}};
    if (is_proposed && !shows_held) return proposal;
    const auto nodes = find_adapters(file, name);
    if (!nodes) return tl::unexpected(nodes.error());
    if (!lists && nodes->size() > 1) return failure("say which adapter, with --node");
    if (shows_held) {
        const auto held = held_for(client, nodes->front(), command);
        if (!held) return tl::unexpected(held.error());
        proposal.lines.insert(proposal.lines.end(), held->begin(), held->end());
        if (is_proposed) return proposal;
        const auto is_seen = [&](const std::string& line) {
            return request.lines_seen && std::ranges::count(*request.lines_seen, line) != 0;
        };
        if (!std::ranges::all_of(*held, is_seen)) return failure("{}", outdated_refusal);
    }
    for (const NodeId node : *nodes) {
        const auto reply = client.ask<VenueAnswer>({node}, command, 10s);
        if (!reply && lists) return failure("{} does not answer", node_name(node));
        if (!reply) {
            report.receipt.state.reset();
            report.lines = {
                fmt::format("{} does not answer, and may yet do it; see `headroom venue list`",
                            node_name(node))};
            record(file, notes,
                   fmt::format("ask {}, which did not answer, to {}", node_name(node), report.what),
                   report);
            return report;
        }
        const VenueAnswer& answer = reply->message;
        if (!answer.error.empty()) return tl::unexpected(answer.error);
        if (lists) {
            list(node, answer, report.lines);
        } else {
            const bool ends = command.action == VenueAction::end_order;
            report.lines = {fmt::format("{} {}", ends ? "ended" : "dismissed", answer.count)};
            record(file, notes, fmt::format("{}, at {}", report.what, node_name(node)), report);
        }
    }
    return report;
}

}  // namespace headroom::operate
