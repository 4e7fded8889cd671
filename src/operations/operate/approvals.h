// Finds the approvals behind tokens. Reports and fills carry only a token, which keeps them cheap
// for the gateway, so their account, symbol and client's id are looked up when they are exported.
#pragma once

#include <map>

#include "operate/session.h"
#include "records/codec.h"

namespace headroom::operate {

class Approvals {
public:
    // Callers work in batches of this many rows, so that memory does not grow with the history.
    static constexpr std::size_t batch_rows = 1 << 19;

    void want(const Token& token);
    // Keeps the record, if it is an approval that is wanted.
    void offer(const records::Record& record);
    // Searches for the rest: in their own journals, and then in the exchanges' lists.
    Result<> search(Session& session);
    // Null if no record has it, as for a fill that came with no token.
    [[nodiscard]] const records::Record* find(const Token& token) const;

private:
    using Key = std::pair<Incarnation, std::uint64_t>;

    Result<> search_own_journals(Session& session);
    Result<> search_lists(Session& session);

    std::map<Key, std::optional<records::Record>> wanted_;
};

}  // namespace headroom::operate
