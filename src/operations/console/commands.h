// The API's commands: who may give them, under what name they are saved, and who must second them.
//
// Each has a session of its own, so a kill never waits behind another request.
#pragma once

#include "console/http.h"
#include "console/monitor.h"
#include "console/proposals.h"
#include "console/tokens.h"

namespace headroom::console {

// For any thread.
class Commands {
public:
    Commands(const config::ClusterFile& file, const LiveFile& live, Monitor& monitor)
        : file_(file), live_(live), monitor_(monitor) {}

    HttpResponse give(const std::string& action, const HttpRequest& request, const Caller& caller);
    // `path` is ID/approve or ID/reject.
    HttpResponse settle(const std::string& path, const HttpRequest& request, const Caller& caller);
    // What a proposal would change.
    HttpResponse show(const std::string& id);
    // Puts those that were rejected or have lapsed among the actions. False if some are left.
    bool note_dropped(operate::Session& session);
    Result<> recall_proposals() { return proposals_.keep_in(file_.data_folder / "proposals"); }
    [[nodiscard]] std::vector<Proposal> proposals() { return proposals_.list(); }
    [[nodiscard]] std::vector<SettledProposal> settled() { return proposals_.settled(); }

private:
    std::optional<Proposal> proposal_named(const std::string& id);
    // Each is given what may become a proposal.
    HttpResponse act(operate::Session& session, Proposal asked, Instant asked_at);
    HttpResponse change(operate::Session& session, Proposal asked, Instant asked_at);
    HttpResponse propose(operate::Session& session, Proposal proposal);
    HttpResponse reject(std::uint64_t id, const std::string& who);
    HttpResponse answer(operate::Receipt receipt, Instant asked_at,
                        std::span<const std::string> lines = {});

    const config::ClusterFile& file_;
    const LiveFile& live_;
    Monitor& monitor_;
    Proposals proposals_;
};

// 503 if the ledger was silent, and otherwise `status`.
HttpResponse session_error(const operate::Session& session, int status, const std::string& cause);

}  // namespace headroom::console
