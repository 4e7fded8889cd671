// Reads FIX requests and writes FIX replies. It keeps no state.
#pragma once

#include "base/result.h"
#include "fix/ticket.h"
#include "fix_codec/dictionary.h"
#include "fix_codec/writer.h"
#include "headroom/labels.h"

namespace headroom::fix {

// What a NewOrderSingle or an OrderCancelReplaceRequest asks for, other than names.
struct Instruction {
    Order order;
    Duration patience{};
    bool wants_room = false;
    Labels labels;
    std::int64_t expires_us = 0;  // ExpireTime.
};
// An error names the tag.
Result<> read_instruction(const Incoming& message, Instruction& instruction);

// ExpireDate, or nothing if it has no last day.
std::string expire_date_of(const Handling& handling);

int number_in(const Incoming& message, int tag);  // Zero if it has none.
Sequence sequence_in(const Incoming& message, int tag);
// The client says that it may have sent this before.
bool is_repeat(const Incoming& message);
// When the client first sent it, by its own word and clock. It may since have lain in the client's
// store, or here behind a gap.
std::int64_t first_sent_us(const Incoming& message);
// For the report of an order that can't be read as a whole: those of its terms that can.
void read_sound_terms(const Incoming& message, Leg& leg);
std::string text_of(Reason reason);  // Such as "block: no_headroom".

// What an execution report has beyond its ticket, or in place of the ticket's own.
struct Particulars {
    std::uint64_t exec_id = 0;
    bool may_be_repeat = false;
    std::string_view name;
    std::string_view text;
    int reject_reason = 0;
    std::string_view status_request;
    std::optional<Execution> trade;  // With the ExecID of the fill that it undoes, if it does.
    std::string_view venue_fields;   // Of that trade.
};
// The ticket as it stands.
void write_report(Ticket& ticket, ExecType type, const Particulars& particulars, Body& body);
// `ticket` is null for an unknown order.
Outgoing cancel_reject(const Ticket* ticket, Change change, const std::string& name,
                       const std::string& original_name, Objection objection, std::string text);
// With how many orders are being cancelled, or why none is.
Outgoing mass_cancel_report(const Incoming& message, const Ticket* ticket,
                            const Result<std::size_t>& orders);
// Says nothing about any order's state.
Outgoing business_reject(const Incoming& message, std::string text);
// Stands in for a denial that must wait.
Outgoing not_acted_on(char request_type, std::string_view name, std::string_view text);
// Says that the requests from this number on, which an earlier holder may have answered, are void.
Outgoing void_notice(Sequence first);
// In its place, if some of those had left, and have been reported.
Outgoing settled_notice(Sequence first);
// In its place, from a session that may have lost records: those requests may have acted.
Outgoing doubt_notice(Sequence first);
Outgoing unsupported_type(const Incoming& message);
Outgoing session_reject(const Incoming& message, const Flaw& flaw);
int ord_rej_reason(Reason reason);

}  // namespace headroom::fix
