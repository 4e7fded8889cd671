// The sessions that this gateway holds, or is taking. A restart and a failover take one alike.
#pragma once

#include "fix/counterparty.h"
#include "fix/service.h"

namespace headroom::fix {

class Holdings {
public:
    // One attempt to take a session. It has neither of these while it is under way.
    struct Claim {
        std::unique_ptr<Counterparty> counterparty;
        std::string refusal;
    };

    Holdings(frontend::Switchboard& switchboard, Keepers& keepers, ServiceOptions options);

    // When it is first listed, so that its orders are followed while its client is away.
    void claim_if_begun(frontend::Permit& permit);
    // For a client that has logged on.
    std::shared_ptr<const Claim> claim(Instant now, std::uint32_t home, frontend::Permit& permit);

    bool on_turn();
    void on_tick(Instant now);
    bool wind_up();

private:
    struct Opened {
        std::unique_ptr<Store> store;
        std::string error;  // If there is none.
    };
    struct Holding {
        frontend::Permit* permit = nullptr;
        bool is_awaited = false;
        Instant discarded_from = Instant::max();
        std::shared_ptr<Claim> claim = std::make_shared<Claim>();
        // It has one of these three at a time, and then none.
        std::unique_ptr<SessionJournal> journal;
        std::future<Opened> store;
        std::unique_ptr<Store> read;
        Instant taken_at;
    };

    [[nodiscard]] std::filesystem::path old_file_of(const SessionName& name) const;
    void claim_if_begun(const SessionName& name, frontend::Permit* permit);
    [[nodiscard]] bool can_give_up(const SessionName& name, const Holding& holding) const;
    void claim_leftovers(Instant now);
    bool advance(Instant now, const SessionName& name, Holding& holding);
    Result<> take(Instant now, const SessionName& name, Holding& holding);
    void note_held_elsewhere(Instant now, const SessionName& name, const Holding& holding);
    void serve(const SessionName& name, Holding& holding, std::unique_ptr<Store> store);

    frontend::Switchboard& switchboard_;
    Keepers& keepers_;
    ServiceOptions options_;
    Notebook notebook_;
    std::future<std::vector<journal::JournalId>> listed_ = keepers_.list();
    std::set<journal::JournalId> of_clients_;
    std::set<frontend::Permit*> clients_;
    std::deque<frontend::Permit> removed_clients_;
    std::map<SessionName, Holding> holdings_;
    // Those that another gateway holds or is to take, and when it looks whether that one has gone.
    std::map<SessionName, std::pair<frontend::Permit*, Instant>> elsewhere_;
};

}  // namespace headroom::fix
