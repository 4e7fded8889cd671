// The FIX fields that go with an order to its venue, and those that come back with its reports.
#include "protocol/instructions.h"
#include "protocol/labels.h"
#include "protocol/passed_fields.h"
#include "protocol/remark.h"
#include "venue/orders.h"

namespace headroom::venue {

void Orders::remark(Login& login, const Token& token, ReportKind about, std::string_view fields) {
    Remark::split(token, about, fields, [&](const Report& piece) { report(login, piece); });
}

// To leave it out would trade another order than the one that its client asked for.
bool Orders::refuses_a_tag(Login& login, const OrderRequest& request) {
    for (const Labels::Field& field : fields_in(fields_text_in(labels_))) {
        const int tag = is_instruction(field.tag) ? tag_to_list(field) : 0;
        if (tag == 0 || passes(tag)) continue;
        remark(
            login, {login.id, request.serial},
            request.kind == RequestKind::amend ? ReportKind::amend_rejected : ReportKind::rejected,
            fmt::format("58=tag {} is not among its venue's pass_tags", tag));
        return true;
    }
    return false;
}

}  // namespace headroom::venue
