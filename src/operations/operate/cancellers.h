// Who cancelled an order, and why. A report has only the cause, and for a request the gateway that
// it came through. The name is in that gateway's journal, or among the operators' commands.
#pragma once

#include <map>

#include "headroom/labels.h"
#include "operate/session.h"
#include "records/codec.h"

namespace headroom::operate {

// Whether the command's scope takes in the order.
bool covers(const Command& command, const records::Record& answer, const Reference& reference);

class Cancellers {
public:
    struct Canceller {
        std::string who;
        std::string why;
    };

    // The session must have heard every shard's commands.
    explicit Cancellers(const Session& session);

    // Keeps the record, if it is a cancel request. It must have its entry's time.
    void offer(const records::Record& record, Incarnation writer);
    // For a report of a cancel, with its entry's time. Empty if its release recorded no cause.
    [[nodiscard]] Canceller of(const records::Record& report,
                               const records::Record& approval) const;
    // Such as "client default, trader JSMITH, ClOrdID 17".
    static std::string sender_in(const Labels& labels);

private:
    [[nodiscard]] const records::Record* request_for(const records::Record& report,
                                                     const records::Record& approval) const;
    [[nodiscard]] const Command* command_for(const records::Record& report,
                                             const records::Record& approval) const;

    const Session& session_;
    std::vector<Command> commands_;
    // By the asker's gateway, and then by token or by account.
    std::map<std::pair<std::uint32_t, Token>, records::Record> requests_;
    std::map<std::pair<std::uint32_t, AccountId>, std::vector<records::Record>> mass_requests_;
};

}  // namespace headroom::operate
