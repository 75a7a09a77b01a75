/** What every interface of a node offers its clients, whatever protocol they speak. */
package io.tidewater.server.service;
