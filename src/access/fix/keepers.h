// The keepers, as a gateway's FIX sessions see them. Each session has a journal there, which one
// gateway writes at a time. No call blocks, and all are for the check's thread.
#pragma once

#include <future>

#include "fix/entries.h"
#include "journal/tenure.h"
#include "runtime/loop.h"

namespace headroom::fix {

// A client has a session for each gateway's CompID, whichever gateway serves it.
struct SessionName {
    std::uint32_t home = 0;
    std::string client;
    journal::JournalId found{};  // In place of a client's name that the gateway doesn't know.

    [[nodiscard]] journal::JournalId journal() const;
    // Names the session's second journal.
    [[nodiscard]] SessionName annals() const;
    friend auto operator<=>(const SessionName&, const SessionName&) = default;
};

// It is a journal::Tenure, and its calls are those of that class.
class SessionJournal {
public:
    using State = journal::Tenure::State;

    virtual ~SessionJournal() = default;
    [[nodiscard]] virtual State state() const = 0;
    [[nodiscard]] virtual std::vector<Buffer> take_earlier() = 0;
    [[nodiscard]] virtual bool follows_accepted_loss() const { return false; }
    virtual void append(std::shared_ptr<Entry> entry) = 0;
    [[nodiscard]] virtual journal::Index saved() const = 0;
    virtual void drop_before(journal::Index entry) = 0;
};

// It must outlive the journals that it gives.
class Keepers {
public:
    // Reaches them from a thread of its own. `options` are a tool's.
    static Result<std::unique_ptr<Keepers>> start(const Settings& settings, std::uint32_t gateway,
                                                  runtime::LoopOptions options);
    virtual ~Keepers() = default;
    virtual std::unique_ptr<SessionJournal> take(const SessionName& name, bool may_begin) = 0;
    // Those that have any entry, and are this gateway's own or were last held by it. Ask only once.
    virtual std::future<std::vector<journal::JournalId>> list() = 0;
    // Ends one of this gateway's incarnations, so that the cluster reclaims its orders.
    virtual void seal(Incarnation incarnation) = 0;
};

}  // namespace headroom::fix
