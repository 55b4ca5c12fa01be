// The applications, by name.

import { bookings } from "./bookings.js";
import { helpdesk } from "./helpdesk.js";
import { shop } from "./shop.js";

/** @type {Record<string, import("./application.js").Application>} */
export const APPLICATIONS = { shop, bookings, helpdesk };
